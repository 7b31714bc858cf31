"""One Byzantine member must not keep a restarted member from recovering, nor stop the others' payments.

Member 3 certifies valid skips continuously through members 1 and 2, sends member 0 nothing, and endorses no other bundle.
Member 0 restarts with intact disks. With --control, member 3 certifies no skips. With --no-restart, member 0 keeps running.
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

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", "20"))
# A pause in the Byzantine certificates, as from a slow disk sync, lets one recovery finish.
RESTART_COUNT = 5
MEMBER_COUNT = int(os.environ.get("MEMBER_COUNT", "4"))


def reproduce_fault():
    with ByzantineCluster(MEMBER_COUNT, 1, ["--block-interval", "1s"]) as cluster:
        restarted_node, other_node = cluster.members[0][0], cluster.members[1][0]
        head = cluster.open_chain(cluster.byzantine_members[0])
        cluster.send_command("set_endorsing", value=False)
        if not IS_CONTROL:
            cluster.send_command("start_certifying_skips", batch=head, recipients=cluster.honest_members[1:])
        require_value(
            restarted_node.submit_payment("before", "member-1", 100, wait=20).status == 201,
            "member 0 pays before its restart",
        )
        for payment_id in [f"after-{index}" for index in range(RESTART_COUNT)]:
            if "--no-restart" not in sys.argv:
                for node in cluster.members[0]:
                    node.kill()
                for node in cluster.members[0]:
                    node.start()
            start, first_count = time.monotonic(), cluster.send_command("count_certificates")

            def list_statuses():
                return [
                    node.submit_payment(payment_id, "member-2", 100).status for node in (restarted_node, other_node)
                ]

            is_saved = wait_until(lambda: list_statuses() == [201, 201], TIMEOUT_SECONDS, 0.2)
            duration = time.monotonic() - start
            print_log(
                f"{(cluster.send_command('count_certificates') - first_count) / duration:.0f} Byzantine certificates/s"
            )
            if not is_saved:
                break
            print_log(f"both payments were saved after {duration:.1f} s")
        else:
            return None
        description = (
            f"{TIMEOUT_SECONDS} s after its restart, member 0 waits on {get_waiting_reason(restarted_node)!r} and answers a payment with "
            f"{list_statuses()[0]}; the payment of member 1 is {other_node.get_payment_status(payment_id)}"
        )
        cluster.send_command("stop_tasks")
        print_log(
            "saved once the Byzantine member stopped:", bool(wait_until(lambda: list_statuses() == [201, 201], 20, 0.2))
        )
        return description


run_reproduction(reproduce_fault)
