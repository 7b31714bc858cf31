# fixed:
# fixed: --old
# fixed: --own-table
"""A pair's stale node must not take over after the witnesses have lost their tables, however often it restarts.

The node once took over through the ledger, whose record still names it. Its sibling rejoined, replaced it, accepted a
payment alone and died. Every witness restarts without its table. The stale node starts, waits, and is restarted.
`--old` reverts the tables to the time of the first takeover instead of using the ledger. `--control` omits the restart.
`--own-table` also reverts the stale node's table to the time when it wrote alone, as a crash before its sync would.
"""

from support.prelude import *


def accept_payment(node, payment_id):
    fields = {"process_after": format_time(time.time() + 86400)}
    has_accepted = wait_until(lambda: node.submit_payment(payment_id, "member-1", 7, **fields).status == 202, 40)
    require_value(has_accepted, f"node {node.name} accepts {payment_id}")


def reproduce_bug():
    with create_cluster(replica_count=2) as cluster:
        stale_node, writer = cluster.members[0]
        witnesses = [node for node in cluster.nodes if node.member != 0]
        paths = [pathlib.Path(node.data_directory, "witness") for node in witnesses]
        if "--old" not in sys.argv:
            kill_member(cluster, 3)
        writer.kill()
        accept_payment(stale_node, "first")
        old_tables = {path: path.read_bytes() for path in paths if "--old" in sys.argv}
        if "--own-table" in sys.argv:
            own_path = pathlib.Path(stale_node.data_directory, "witness")
            old_tables[own_path] = own_path.read_bytes()
        start_member(cluster, 3)
        # The shared record then needs no block.
        require_value(
            wait_until(lambda: get_member_status(stale_node).get("connected_member_count") == 4, 30),
            "every witness is connected",
        )
        start_member(cluster, 0)
        stale_node.kill()
        accept_payment(writer, "second")
        writer.kill()

        for node in witnesses:
            node.kill()
        for path in paths:
            path.unlink()
        for path, table in old_tables.items():
            path.write_bytes(table)
        for node in witnesses:
            node.start()
        require_value(cluster.wait_until_ready(witnesses, 60), "the witnesses are ready")

        stale_node.start()
        if not wait_until(lambda: cluster.find_leader(0), 8, 0.5) and not IS_CONTROL:
            stale_node.kill()
            stale_node.start()
        if wait_until(lambda: cluster.find_leader(0), 10, 0.5):
            require_value(cluster.wait_until_ready([stale_node], 60), "the new leader is ready")
        start_member(cluster, 0)
        status, rollbacks = writer.get_payment_status("second"), list_events(writer, "member.rolled_back")
        if status == "not_found":
            return f"the stale node took over, and a payment that got 202 is {status} ({len(rollbacks)} rollbacks)"
        require_value(status == "queued" and not rollbacks, f"the payment is queued, got {status} and {rollbacks}")
        return None


run_reproduction(reproduce_bug)
