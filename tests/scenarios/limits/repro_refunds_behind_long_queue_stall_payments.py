"""Each refund makes the leader sort its whole queue twice, so refunds stall all payments of a member with a long queue.

The member has 240,000 scheduled payments. 200 clients each submit three refunds. A due and funded payment of the
same member must stay fast meanwhile. The limit is relative to the same burst without `refund_of`, so that a busy
machine gives no verdict of 1.

--control: the second burst has no `refund_of` either.
"""

import concurrent.futures
import time

from limits_support import *

SCHEDULED_COUNT, CLIENT_COUNT, REQUEST_COUNT = 240_000, 200, 600


def measure_burst(devnet, probe, **fields):
    """Returns the worst latency of `probe` while REQUEST_COUNT single payments with `fields` are submitted."""

    def submit_payment(_):
        return devnet.call_member(0, "POST", "/v1/payments", build_payment(1, 1, **fields))[0]

    probe.take_summary()
    start = time.time()
    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        statuses = set(executor.map(submit_payment, range(REQUEST_COUNT)))
    require_value(statuses <= {201, 202}, f"the burst has the HTTP statuses {statuses}")
    duration = time.time() - start
    time.sleep(2)
    latency = probe.get_worst_latency()
    print_log(f"{REQUEST_COUNT} requests with {list(fields)} took {duration:.1f} s:", probe.take_summary())
    return latency


def reproduce_bug():
    with start_devnet() as devnet:
        status, original = devnet.call_member(1, "POST", "/v1/payments?wait=30s", build_payment(0, 1_000_000))
        require_value(status == 201, f"the original payment: {original}")
        rows = [build_payment(2, process_after=format_time(86_400)) for _ in range(SCHEDULED_COUNT)]
        require_value(submit_rows(devnet, 0, rows) == {"queued": SCHEDULED_COUNT}, "the scheduled payments are queued")
        probe = FinalityProbe(devnet, 0, 3)
        time.sleep(3)
        baseline = measure_burst(devnet, probe)
        fields = {} if IS_CONTROL else {"refund_of": {"payer": "member-1", "sequence": original["sequence"]}}
        latency = measure_burst(devnet, probe, **fields)
        if latency > max(2, 5 * baseline):
            return (
                f"a funded payment took {latency:.1f} s during the refunds, and {baseline:.2f} s during other payments"
            )
        return None


run_reproduction(reproduce_bug)
