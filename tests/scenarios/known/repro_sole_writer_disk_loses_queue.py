# fixed:
# fixed: --declare-lost
"""Payments that got 202 from a pair's sole writer are lost with its disk, although the sibling's disk is intact.

The writer queues 3,000 unfunded payments and a scheduled atomic request, cancels one payment, and pays another.

--declare-lost  Declares the writer lost instead of starting it with an empty disk.
--control       Keeps the disk.
"""

from support.prelude import *

QUEUED_COUNT = 3000
AMOUNT = DEPOSIT + 1


def reproduce_bug() -> str | None:
    with create_cluster(replica_count=2) as cluster:
        writer, payee = require_value(cluster.find_leader(0), "member 0 has a leader"), cluster.members[2][0]
        sibling = cluster.members[0][1 - writer.replica]
        sibling.kill()

        def submit_rows(body: object, query: str = "") -> None:
            is_accepted = lambda: writer.call_api("POST", "/v1/payments/bulk" + query, body, 30).status in (200, 202)
            require_value(wait_until(is_accepted, 60), "the rows are accepted")

        rows = [
            {"id": f"queued-{index}", "payee": "member-2", "amount_minor": str(AMOUNT), "metadata": {"row": "x" * 400}}
            for index in range(QUEUED_COUNT)
        ]
        submit_rows(rows)
        due_time = format_time(time.time() + 3600)
        group = [
            {"id": f"row-{index}", "payee": "member-2", "amount_minor": "1", "process_after": due_time}
            for index in range(2)
        ]
        submit_rows(group, "?atomic=true")
        require_value(wait_until(lambda: cancel_payment(writer, "queued-1").status == 200, 30), "one row is cancelled")
        require_value(cluster.submit_deposit(0, AMOUNT, "funds"), "the deposit succeeds")
        require_value(wait_until(lambda: list_received_ids(payee) == ["queued-0"], 60), "the first row is paid")

        writer.kill() if IS_CONTROL else writer.replace_disk()
        if "--declare-lost" in sys.argv:
            require_value(cluster.wait_until_ready(cluster.declare_node_lost(writer), 60), "the sibling is ready")
        else:
            start_member(cluster, 0)

        for row in (rows[2], rows[-1], *group):
            response = require_value(
                wait_until(
                    lambda: (it := sibling.call_api("GET", f"/v1/payments/{row['id']}")).status in (200, 404) and it, 60
                ),
                f"the lookup of {row['id']} is answered",
            )
            if response.status == 404:
                return f"{row['id']} got 202, and is unknown"
            if not IS_CONTROL and response.body.get("waiting_on") != "confirmation":
                return f"{row['id']} is not held: {response.body}"
        queued_minor = int(sibling.call_api("GET", "/v1/balance", timeout=15).body["queued_minor"])
        if queued_minor != (QUEUED_COUNT - 2) * AMOUNT + len(group):
            return (
                f"queued_minor is {queued_minor}, which is not the sum of the rows that are neither paid nor cancelled"
            )
        require_value(cluster.submit_deposit(0, 3 * AMOUNT, "more-funds"), "the deposit succeeds")
        for row in (rows[0], rows[1], rows[-1]):
            wait_until(
                lambda: sibling.call_api("POST", f"/v1/payments/{row['id']}/confirm", timeout=15).status in (200, 404),
                30,
            )
        last_id = "queued-2" if IS_CONTROL else rows[-1]["id"]
        wait_until(lambda: last_id in list_received_ids(payee), 60)
        if (received_ids := list_received_ids(payee))[:2] != ["queued-0", last_id]:
            return f"the payee has received {received_ids}"
        return None


run_reproduction(reproduce_bug)
