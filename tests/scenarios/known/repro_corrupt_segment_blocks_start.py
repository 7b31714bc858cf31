# fixed:
# fixed: --keep-index --truncate
"""A node with a corrupt archive segment and without its index must start, because its sibling has every entry.

The node is a pair's sole writer, so only its log has the latest payment. `--keep-index` leaves the index, and `--truncate` truncates the
segment instead of inverting a byte. `--control` leaves the segment intact.
"""

from support.operator_commands import *
from support.storage import fill_history


def reproduce_bug() -> str | None:
    cluster = create_cluster(replica_count=2)
    nodes = cluster.members[0]
    archive_directories = [pathlib.Path(cluster.root_directory, f"archive-{node.name}") for node in nodes]
    for node in nodes:
        enable_archive(node, archive_directories[node.replica])
    with cluster:
        fill_history(nodes[0])
        writer = require_value(cluster.find_leader(0), "member 0 has a leader")
        archive_directory = archive_directories[writer.replica]
        require_value(
            wait_until(lambda: len(list(archive_directory.glob("history-*"))) > 1, 30), "the writer has archived"
        )
        nodes[1 - writer.replica].kill()
        fields = {"process_after": format_time(time.time() + 86400)}
        require_value(
            wait_until(lambda: writer.submit_payment("scheduled", "member-1", 700, **fields).status == 202, 30),
            "the sole writer accepts the payment",
        )
        writer.kill()
        segment = min(archive_directory.glob("history-*"))
        original = segment.read_bytes()
        if "--truncate" in sys.argv:
            os.truncate(segment, 100)
        elif not IS_CONTROL:
            invert_byte(segment, 100)
        if "--keep-index" not in sys.argv:
            shutil.rmtree(archive_directory / f"indexes-0-{writer.replica}" / "index")
        for node in nodes:
            node.start()
        if not cluster.wait_until_ready(nodes, 60):
            return f"the node waits on {writer.get_status().get('waiting_on')!r}"
        if segment.read_bytes() != original:
            return "the node is ready, but the segment is still corrupt"
        if get_payment(writer, "scheduled").get("status") != "queued" or list_events(writer, "member.rolled_back"):
            return "the node has given up its log"
        return None


run_reproduction(reproduce_bug)
