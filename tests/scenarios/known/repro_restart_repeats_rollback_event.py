"""One restore gives one `member.rolled_back`, also if the member restarts before its forgotten header is certified.

Only member 1 has locked that header, and member 3, which its certificate needs, is down. `--control` omits the restart.
"""

import signal

from support.operator_commands import *


def reproduce_bug():
    with create_cluster() as cluster:
        payer, payee, *absent_nodes = cluster.nodes
        backup_directory = create_backup(cluster, payer)
        for node in absent_nodes:
            node.send_signal(signal.SIGSTOP)
        payment = payer.submit_payment("invoice", "member-1", 700, wait=2).body
        require_value(payment.get("status") == "pending", f"the payment is pending, got {payment}")
        # An aggregator that stays up keeps the payer's share.
        for node in cluster.nodes:
            node.kill()
        restore_node(cluster, payer, backup_directory)
        for node in cluster.nodes[:3]:
            node.start()
        require_value(wait_until(payer.read_feed, 30), "the first step of the recovery ends")
        if not IS_CONTROL:
            payer.kill()
        absent_nodes[1].start()
        start_member(cluster, 0)
        require_value(wait_until(lambda: get_saved_balance(payee) == DEPOSIT + 700, 30), "member 1 has the payment")
        event_count = len(list_events(payer, "member.rolled_back"))
        return f"one restore gave {event_count} member.rolled_back events" if event_count != 1 else None


run_reproduction(reproduce_bug)
