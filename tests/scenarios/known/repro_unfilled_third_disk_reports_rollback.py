# fixed:
# open: --restart
"""A trio whose third node crashed at its first write reports a rollback after one disk loss.

`--control` lets the third node start normally. `--restart` also restarts the node that keeps its disk.
"""

import resource

from support.prelude import *


def reproduce_bug():
    cluster = create_cluster(replica_count=3)
    try:
        first, second, third = nodes = cluster.members[0]
        third.log_file = os.devnull
        third.start()
        require_value(wait_until(third.get_node_status, 10), "the third node has opened its directory")
        if not IS_CONTROL:
            resource.prlimit(third.process.pid, resource.RLIMIT_CORE, (0, 0))
            resource.prlimit(third.process.pid, resource.RLIMIT_FSIZE, (0, 0))
        for server in [cluster.ledger] + cluster.nodes:
            server.start()
        require_value(cluster.wait_until_ready(nodes if IS_CONTROL else nodes[:2], 30), "the member is ready")
        submit_saved_payment(first, "saved", "member-1", 1)
        response = first.submit_payment("queued", "member-1", 10 * DEPOSIT, on_insufficient_funds="queue")
        require_value(response.status == 202, "the payment is queued")
        third.kill()
        first.replace_disk()
        if "--restart" in sys.argv:
            second.kill()
        start_member(cluster, 0)
        payment = get_payment(second, "queued")
        require_value(payment.get("status") == "queued", f"the payment survives, got {payment}")
        if list_events(second, "member.rolled_back"):
            return f"a rollback is reported although nothing was lost; the payment waits on {payment.get('waiting_on')}"
    finally:
        cluster.__exit__()


run_reproduction(reproduce_bug)
