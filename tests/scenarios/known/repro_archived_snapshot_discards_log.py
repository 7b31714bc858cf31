# fixed:
# fixed: --keep-index
"""An archiving sole writer that loses its history file and its index keeps its log, because every entry is available.

With `local_history_mib = 1`, the archive has the whole history before the previous generation's snapshot.
`--control` sets `local_history_mib = 8`, so the start has to fetch some of it from the sibling.
"""

from support.operator_commands import *
from support.storage import fill_history

LOCAL_HISTORY_MIB = int(get_argument("--local-history-mib", 8 if IS_CONTROL else 1))


def reproduce_bug():
    cluster = create_cluster(replica_count=2)
    nodes = cluster.members[0]
    archive_directories = [os.path.join(cluster.root_directory, f"archive-{node.name}") for node in nodes]
    for node in nodes:
        enable_archive(node, archive_directories[node.replica], LOCAL_HISTORY_MIB)
    with cluster:
        fill_history(nodes[0])
        writer = require_value(cluster.find_leader(0), "member 0 has a leader")
        time.sleep(2)
        require_value(os.path.exists(os.path.join(writer.data_directory, "archive.json")), "the writer has archived")
        nodes[1 - writer.replica].kill()
        process_after = format_time(time.time() + 86400)
        require_value(
            wait_until(
                lambda: writer.submit_payment("scheduled", "member-1", 700, process_after=process_after).status == 202,
                30,
            ),
            "the sole writer accepts the payment",
        )
        writer.kill()
        os.remove(os.path.join(writer.data_directory, "history"))
        if "--keep-index" not in sys.argv:
            shutil.rmtree(os.path.join(archive_directories[writer.replica], f"indexes-0-{writer.replica}", "index"))
        start_member(cluster, 0)
        status = wait_until(lambda: get_payment(writer, "scheduled").get("status") in ("queued", 404), 30)
        require_value(status, "the member answers")
        if writer.get_payment_status("scheduled") != "queued":
            print("rollbacks:", list_events(writer, "member.rolled_back"))
            return "a payment that got 202 is lost, although the log, the archive and the sibling's history were intact"


run_reproduction(reproduce_bug)
