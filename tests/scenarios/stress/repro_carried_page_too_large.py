"""A receipt page above the 7 MiB limit of carried messages is never delivered, so the payee never gets those ids.

member-0 and member-1 have no direct link, as two firms without inbound connections. member-0 schedules three
payment runs, one second apart: a full batch, a medium one and a full batch. The carriers' rate limit drops the
details of the last two. The page with both receipts exceeds the limit, at every retry.
--control makes the medium run smaller, so that the page fits.
"""

import json

from support.stress import *

ROW_COUNTS = [32768, 1000 if IS_CONTROL else int(os.environ.get("MEDIUM_ROW_COUNT", 4500)), 32768]
SCHEDULE_DELAY = 10
DETAILS_TIMEOUT = 130


def reproduce():
    with create_network("--block-interval", "1s") as network:
        for member in (0, 1):
            path = f"{network.directory}/deny-{member}.json"
            with open(path, "w") as file:
                json.dump([{"member": f"member-{1 - member}"}], file)
            for key in network.list_nodes(member):
                network.set_option(key, "deny_file", path)
        network.start_all()
        due_times, expected_ids = [format_time(SCHEDULE_DELAY + run) for run in range(3)], set()
        for run, row_count in enumerate(ROW_COUNTS):
            rows = [
                {
                    "id": f"{run}-{index:030d}",
                    "payee": "member-1",
                    "amount_minor": "125050",
                    "invoice": f"INV-{index:08d}",
                    "reference": "r" * 116,
                    "process_after": due_times[run],
                }
                for index in range(row_count)
            ]
            expected_ids.update(row["id"] for row in rows)
            for start in range(0, row_count, 10000):
                submit_rows(network, 0, rows[start : start + 10000], ("queued",))
        cursor, received_ids, credited_count = "", set(), 0

        def has_all_ids():
            nonlocal cursor, credited_count
            while (page := network.get_json((1, 0), f"/v1/events?limit=10000&after={cursor}"))["data"]:
                cursor = page["next_cursor"]
                received_ids.update(event["data"].get("id") for event in page["data"])
                credited_count += sum(event["type"] == "payment.received" for event in page["data"])
            return expected_ids <= received_ids

        duration = wait_until(has_all_ids, SCHEDULE_DELAY + DETAILS_TIMEOUT, 1)
        if duration is not None:
            return PROMISE_HOLDS, f"the payee has all {len(expected_ids)} ids after {duration} s"
        status = network.get_json((0, 0), "/v1/status")["member_status"]
        if status["queued_count"] or status["pending_count"]:
            return INCONCLUSIVE, "the payer has unfinished payments"
        return (
            BUG_EXISTS,
            f"{DETAILS_TIMEOUT} s after the payments, the payee has {credited_count} payment.received events and lacks {len(expected_ids - received_ids)} ids",
        )


run_reproduction(reproduce)
