# fixed:
# fixed: --late-sibling
# fixed: --unshared-history
"""A sole writer that loses both its history and its index gives up its intact log, which is newer than its sibling's.

`--control` removes only the history. With `--late-sibling`, the writer first waits alone, and is restarted meanwhile.
With `--unshared-history`, it writes history that its sibling never gets.
"""

import signal

from support.storage import *


def reproduce_bug():
    with create_cluster(replica_count=2) as cluster:
        nodes = cluster.members[0]
        fill_history(nodes[0])
        writer = require_value(cluster.find_leader(0), "member 0 has a leader")
        nodes[1 - writer.replica].kill()
        process_after = format_time(time.time() + 86400)
        require_value(
            wait_until(
                lambda: writer.submit_payment("scheduled", "member-1", 700, process_after=process_after).status == 202,
                30,
            ),
            "the sole writer accepts the payment",
        )
        if "--unshared-history" in sys.argv:
            for index in range(8):
                submit_bulk(writer, f"unshared-{index}", 5000)
        writer.kill()
        os.remove(os.path.join(writer.data_directory, "history"))
        if not IS_CONTROL:
            shutil.rmtree(os.path.join(writer.data_directory, "index"), ignore_errors=True)
        if "--late-sibling" in sys.argv:
            writer.start()
            time.sleep(13)
            writer.send_signal(signal.SIGTERM)
            time.sleep(3)
            writer.kill()
        start_member(cluster, 0)
        status = wait_until(lambda: get_payment(writer, "scheduled").get("status") in ("queued", 404), 30)
        require_value(status, "the member answers")
        if writer.get_payment_status("scheduled") != "queued":
            return "a payment that got 202 is lost, although the sole writer's log was intact"


run_reproduction(reproduce_bug)
