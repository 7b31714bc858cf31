"""A restarted node never rejoins if the snapshot takes longer than its election timeout to arrive.

The links between the three nodes of member-0 carry 100 Mbit/s. One follower is down while the member accepts
240,000 scheduled payments, which is within the queue's limits. The follower then starts with its intact disk.
The snapshot has about 105 MB, and takes under 10 s on that link. --control leaves the links unlimited.
"""

from support.stress import *

PAYMENT_COUNT = 240000
BYTES_PER_SECOND = 12_500_000
REJOIN_TIMEOUT = 120


def reproduce():
    with create_network("--block-interval", "1s") as network:
        proxies = create_sibling_proxies(network, 0)
        network.start_all()
        follower = (0, (network.find_leader(0) + 1) % 3)
        network.kill_process(follower)
        fields = {
            "payee": "member-2",
            "amount_minor": "100",
            "process_after": format_time(3600),
            "reference": "r" * 140,
            "memo": "m" * 140,
            "invoice": "i" * 20,
            "shipment": "s" * 20,
        }
        for start in range(0, PAYMENT_COUNT, 5000):
            submit_rows(
                network, 0, [{"id": f"{index:032d}", **fields} for index in range(start, start + 5000)], ("queued",)
            )
        for proxy in proxies:
            proxy.bytes_per_second, proxy.byte_count = None if IS_CONTROL else BYTES_PER_SECOND, 0
        network.start_process(follower)
        duration = network.wait_until_ready(*follower, timeout=REJOIN_TIMEOUT)
        sent_mib = sum(proxy.byte_count for proxy in proxies) >> 20
        if duration is not None:
            return PROMISE_HOLDS, f"the follower is ready after {duration} s and {sent_mib} MiB"
        closed_count = count_log_lines(network, network.list_nodes(0), "closing the link to a slow reader")
        message = f"the follower is not ready after {REJOIN_TIMEOUT} s and {sent_mib} MiB; the leader closed its link {closed_count} times; {network.get_health(follower)}"
        return (BUG_EXISTS if sent_mib > 300 else INCONCLUSIVE), message


run_reproduction(reproduce)
