# fixed:
# fixed: --all
# fixed: --all --old --stale-leader
# fixed: --old
# open: --all --volume-snapshots
"""A pair's stale voter must not take over from a dead sole writer after a witness has lost its table.

One of the three witnesses loses the table on both of its nodes, and another is down. `--old` reverts the table instead.
With `--all`, every witness loses it, so only the pair's latest header in their logs shows that the node is stale.
`--stale-leader` pauses the leader instead of the follower. It sends its obsolete record to the witnesses when it resumes.
`--volume-snapshots` also reverts the witnesses' logs, so that none has that header.
"""

from support.storage import *


def reproduce_bug():
    cluster = create_cluster(replica_count=2)
    proxies = create_sibling_proxies(cluster, 0)
    with cluster:
        writer = require_value(cluster.find_leader(0), "member 0 has a leader")
        stale_node = cluster.members[0][1 - writer.replica]
        if "--stale-leader" in sys.argv:
            writer, stale_node = stale_node, writer
        members = (1, 2, 3) if "--all" in sys.argv else (1,)
        paths = [pathlib.Path(node.data_directory, "witness") for member in members for node in cluster.members[member]]
        old_tables = {path: path.read_bytes() for path in paths if "--old" in sys.argv}
        snapshots = {member: cluster.copy_disks(member) for member in members if "--volume-snapshots" in sys.argv}
        stale_node.pause()
        for proxy in proxies:
            proxy.mode = "close"
        process_after = format_time(time.time() + 86400)

        def accept_payment(payment_id):
            return writer.submit_payment(payment_id, "member-1", 7, process_after=process_after).status == 202

        require_value(wait_until(lambda: accept_payment("scheduled"), 30), "the sole writer accepts the payment")
        writer.kill()
        for member in members:
            kill_member(cluster, member)
        for path in paths:
            path.unlink()
        for path, table in old_tables.items():
            path.write_bytes(table)
        for member, directories in snapshots.items():
            for node, directory in zip(cluster.members[member], directories, strict=True):
                node.replace_disk(directory)
        restarted_nodes = [node for member in members for node in cluster.members[member]]
        for node in restarted_nodes:
            node.start()
        require_value(cluster.wait_until_ready(restarted_nodes, 60), "the witnesses are ready")
        if 3 not in members:
            kill_member(cluster, 3)
        stale_node.resume()

        def has_taken_over():
            # A resumed leader still leads its old term until a timeout.
            is_old_term = "--stale-leader" in sys.argv and not stale_node.get_node_status().get("single_node")
            return not is_old_term and cluster.find_leader(0)

        if wait_until(has_taken_over, 15, 0.5):
            require_value(stale_node.get_payment_status("scheduled") != "queued", "the resumed node is stale")
            return "the stale node took over, and a payment that got 202 is lost although its disk is intact"
        writer.start()
        if not wait_until(lambda: writer.get_payment_status("scheduled") == "queued", 40):
            return "the sole writer has not resumed with its payment"
        if list_events(writer, "member.rolled_back"):
            return "the sole writer reports a rollback although nothing was lost"


run_reproduction(reproduce_bug)
