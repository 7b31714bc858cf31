"""A payer on which a restored member still abstains must be bundled apart, so that it cannot stop the others' payments.

Member 2 closes its account and keeps endorsing. Member 0 is restored from a backup, and its abstention ends on every honest payer.
Byzantine member 3, which has named no block since the restore, then endorses nothing and keeps submitting one valid skip.
With --control, member 2 does not close.
"""

import os
import sys
import time

sys.dont_write_bytecode = True
from support.coalition import (
    IS_CONTROL,
    ByzantineCluster,
    get_waiting_reason,
    print_log,
    require_value,
    run_reproduction,
    wait_until,
)
from support.steps import create_backup, restore_member, submit_saved_payment

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", "45"))


def reproduce_fault():
    with ByzantineCluster(4, 1, ["--block-interval", "1s", "--replicas", "3"]) as cluster:
        nodes = [cluster.members[member][0] for member in (0, 1)]
        head = cluster.open_chain(3)
        if not IS_CONTROL:
            cluster.run_command("close", "--config", cluster.members[2][0].config_file, "--yes")
            require_value(
                wait_until(lambda: cluster.get_account(2)["status"] == "closed", 30), "the account of member 2 closes"
            )
        # Like every running payer, member 3 names a block that is not older than the seal.
        head = cluster.send_command("sign_batch", payer=3, batch=head, block_height=cluster.get_height())
        cluster.send_command("certify_batch", batch=head, recipients=cluster.honest_members)
        cluster.send_command("send_certificate", batch=head, recipients=cluster.honest_members)
        restore_member(cluster, 0, create_backup(cluster, cluster.find_leader(0)))

        def count_abstained_payers():
            return (nodes[0].get_status().get("member_status") or {}).get("abstained_payer_count")

        require_value(
            wait_until(lambda: count_abstained_payers() in (0, 1), 30), "member 0 abstains on no honest payer"
        )
        time.sleep(15)
        cluster.send_command("set_endorsing", value=False)
        for node in nodes:
            submit_saved_payment(node, "before", f"member-{1 - node.member}", 100)
        skip = cluster.send_command("sign_batch", payer=3, batch=head)
        cluster.send_command("start_submitting_batch", batch=skip, recipients=cluster.honest_members, interval_ms=20)
        time.sleep(2)

        def list_statuses():
            return [node.submit_payment("after", f"member-{1 - node.member}", 100).body.get("status") for node in nodes]

        def are_saved():
            return set(list_statuses()) <= {"saved", "settled"}

        if wait_until(are_saved, TIMEOUT_SECONDS, 0.2):
            return None
        description = (
            f"with all honest members connected, the payments of members 0 and 1 are {list_statuses()} after {TIMEOUT_SECONDS} s; "
            f"member 1 waits on {get_waiting_reason(nodes[1])!r}"
        )
        cluster.send_command("stop_tasks")
        print_log("saved after member 3 stopped submitting:", bool(wait_until(are_saved, 30, 0.2)))
        return description


run_reproduction(reproduce_fault)
