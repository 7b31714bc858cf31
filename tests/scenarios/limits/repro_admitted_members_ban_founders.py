# fixed:
# fixed: --one-newcomer
"""Firms that join ignore every honest member whose log of failed ids was full before their admission.

That log holds min(32768, 2^20 / account_count) entries, so each admission beyond 32 accounts lowers its capacity.
To keep the network small, 28 firms join and leave first. The four founders then have 33,000 refused payments each,
and three firms join. No process fails, and every member is honest, so every payment must be saved promptly.

--one-newcomer: only one firm joins. A founder's payments must reach its feed promptly, and it must be able to cancel.
--control: 29,000 refused payments each, which is below the capacity after the admissions.
"""

import sys
import time

from limits_support import *

FAILURE_COUNT = 29_000 if IS_CONTROL else 33_000
NEWCOMER_COUNT = 1 if "--one-newcomer" in sys.argv else 3
FOUNDER_COUNT, ACCOUNT_COUNT = 4, 32
OBSERVATION_SECONDS, LATENCY_LIMIT_SECONDS = 50, 10


def run_checked(devnet, *arguments):
    result = devnet.run_command(*arguments)
    require_value(result.returncode == 0, f"{arguments}: {result.stderr[-500:]}")


def measure_event_delay(devnet, payee):
    """Returns the seconds from the submission of a payment of member-0 until the feed of `payee` has its id."""
    payment, start = build_payment(payee, 7), time.time()
    while time.time() - start < OBSERVATION_SECONDS:
        devnet.call_member(0, "POST", "/v1/payments", payment, timeout=2)
        status, page = devnet.call_member(payee, "GET", "/v1/events?limit=1000", timeout=2)
        if status == 200 and any(event["data"].get("id") == payment["id"] for event in page["data"]):
            break
        time.sleep(0.3)
    return time.time() - start


def reproduce_bug():
    with start_devnet("--replicas", 1, "--block-interval", "100ms", "--closing-window", "100h") as devnet:
        for member in range(FOUNDER_COUNT, ACCOUNT_COUNT):
            run_checked(devnet, "add-member")
            run_checked(devnet, "remove-member", "--member", member)
            run_checked(devnet, "kill", "--node", member)
        print_log(f"the network has {ACCOUNT_COUNT} accounts and {FOUNDER_COUNT} members")
        for member in range(FOUNDER_COUNT):
            payee = (member + 1) % FOUNDER_COUNT
            rows = [build_payment(payee, 10**15, on_insufficient_funds="refuse") for _ in range(FAILURE_COUNT)]
            counts = submit_rows(devnet, member, rows, "?wait=60s")
            require_value(counts == {"refused": FAILURE_COUNT}, f"member-{member}: {counts}")
        print_log(f"each founder has had {FAILURE_COUNT} refused payments")
        for _ in range(NEWCOMER_COUNT):
            run_checked(devnet, "add-member")
        print_log(f"{NEWCOMER_COUNT} firms have joined")

        newcomer = ACCOUNT_COUNT
        founder_probe, newcomer_probe = FinalityProbe(devnet, 0, 1), FinalityProbe(devnet, newcomer, 1)
        start, event_delays, cancellation_statuses = time.time(), [], []
        while time.time() - start < OBSERVATION_SECONDS:
            path = f"/v1/payments/unused-{len(event_delays)}/cancel"
            cancellation_statuses.append(devnet.call_member(newcomer, "POST", path, timeout=6)[0])
            event_delays.append(measure_event_delay(devnet, newcomer))
            time.sleep(2)
        latencies = {
            "a founder's payment to a founder": founder_probe.get_worst_latency(),
            "a new firm's payment": newcomer_probe.get_worst_latency(),
            "the event of a founder's payment at a new firm": max(event_delays),
        }
        print_log(founder_probe.take_summary(), newcomer_probe.take_summary())
        print_log("HTTP statuses of the new firm's cancellations:", cancellation_statuses)
        print_log("bans in the new firm's log:", devnet.count_log_lines(newcomer, "ignoring a faulty member"))
        slow = {subject: seconds for subject, seconds in latencies.items() if seconds > LATENCY_LIMIT_SECONDS}
        return "; ".join(f"{subject} took {seconds:.0f} s without any fault" for subject, seconds in slow.items())


run_reproduction(reproduce_bug)
