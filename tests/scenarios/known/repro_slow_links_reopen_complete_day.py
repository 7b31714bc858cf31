"""Slow links to the ledger move the block time backwards, so a day that was `complete` gets another statement.

Every process has the same clock, shortly before midnight UTC. From 12 s before midnight, the requests of three members of four
take 15 s to reach the ledger. `--control` leaves the links fast.
"""

from support.prelude import *

from support.steps import settle_payments  # isort: skip

DAY_SECONDS, SETUP_SECONDS, LEAD_SECONDS, DELAY_SECONDS = 86_400, 36, 12, 15


def reproduce_bug():
    cluster = create_cluster()
    proxy = create_ledger_proxy(cluster, cluster.nodes[1:])
    midnight = int(time.time()) + SETUP_SECONDS
    offset_file = os.path.join(cluster.root_directory, "clock")
    with preload_faketime(offset_file):
        set_clock_offset(offset_file, f"+{-midnight % DAY_SECONDS}")
        with cluster:
            node = cluster.nodes[0]

            def list_days():
                return node.call_api("GET", "/v1/daily-statements", timeout=10).body.get("data", [])

            submit_saved_payment(node, "before-midnight", "member-1", 100)
            settle_payments(node)
            require_value(time.time() < midnight - LEAD_SECONDS, "the first statement precedes the delay")
            time.sleep(midnight - LEAD_SECONDS - time.time())
            if not IS_CONTROL:
                proxy.request_filter = lambda data: time.sleep(DELAY_SECONDS) if data.startswith(b"POST") else None
            require_value(wait_until(lambda: any(day["complete"] for day in list_days()), 30), "the day is complete")
            day = list_days()[-1]
            time.sleep(max(0, midnight - LEAD_SECONDS + DELAY_SECONDS + 3 - time.time()))
            submit_saved_payment(node, "after-midnight", "member-1", 7)
            settle_payments(node)
            statement = node.call_api("GET", "/v1/statements").body["data"][0]
            print_log(f"{time.time() - midnight:.1f} s after midnight, a statement has {statement['settled_at']}")
            later_day = list_days()[-1]
            changes = {key: (value, later_day[key]) for key, value in day.items() if later_day[key] != value}
            if changes:
                return f"{day['date']} was complete, and then changed: {changes}"


run_reproduction(reproduce_bug)
