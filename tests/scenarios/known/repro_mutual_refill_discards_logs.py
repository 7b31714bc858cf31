# fixed:
# fixed: --trio
"""Both nodes of a pair keep their logs if each has the history entry that the other lacks.

Each node has one corrupt history entry, at different offsets, and both indexes are lost with their shared volume.
With `--control`, node 1 keeps its index.
With `--trio`, node 0 lacks its index and both entries, and each of its two siblings lacks one of the entries.
"""

from support.operator_commands import *
from support.storage import fill_history

CORRUPT_OFFSETS = (100_000, 4_000_000)


def has_snapshot_after_corruption(cluster: Cluster, node: Server) -> bool:
    """Returns whether the log of `node` can no longer recreate the entries at CORRUPT_OFFSETS."""
    result = cluster.run_command("verify", "--config", node.config_file, "--json")
    return result.returncode == 0 and json.loads(result.stdout)["history_bytes"] > 2 * max(CORRUPT_OFFSETS)


def reproduce_bug() -> str | None:
    is_trio = "--trio" in sys.argv
    cluster = create_cluster(replica_count=3 if is_trio else 2)
    nodes = cluster.members[0]
    archive_directory = os.path.join(cluster.root_directory, "archive")
    for node in nodes:
        enable_archive(node, archive_directory, 1024)
    with cluster:
        # The snapshot threshold is random, and the first snapshot may be too early. This causes a second one.
        fill_history(nodes[0], 18)
        require_value(
            wait_until(lambda: all(has_snapshot_after_corruption(cluster, node) for node in nodes), 30, 0.5),
            "both nodes have a snapshot after the offsets to corrupt",
        )
        # A start copies that snapshot over the previous generation, which could recreate the entries.
        kill_member(cluster, 0)
        start_member(cluster, 0)
        process_after = format_time(time.time() + 86400)
        require_value(
            wait_until(
                lambda: (
                    nodes[0].submit_payment("scheduled", "member-1", 700, process_after=process_after).status == 202
                ),
                30,
            ),
            "the member accepts the payment",
        )
        for node in nodes:
            stop_server(node)
        corruptions = list(zip(nodes[-2:], CORRUPT_OFFSETS))
        corruptions += [(nodes[0], offset) for offset in CORRUPT_OFFSETS if is_trio]
        for node, offset in corruptions:
            invert_byte(os.path.join(node.data_directory, "history"), offset)
        for node in nodes[:1] if IS_CONTROL or is_trio else nodes:
            shutil.rmtree(os.path.join(archive_directory, f"indexes-0-{node.replica}"))
        start_member(cluster, 0)
        status = wait_until(lambda: get_payment(nodes[0], "scheduled").get("status") in ("queued", 404), 60)
        require_value(status, "the member answers")
        if nodes[0].get_payment_status("scheduled") != "queued" or list_events(nodes[0], "member.rolled_back"):
            print("rollbacks:", list_events(nodes[0], "member.rolled_back"))
            return "the member has given up its log, although both logs and one copy of every history entry were intact"
        if is_trio and os.path.exists(os.path.join(nodes[0].data_directory, "damaged")):
            return "node 0 has given up its log, although a sibling had each entry that it lacked"


run_reproduction(lambda: retry_setup(reproduce_bug))
