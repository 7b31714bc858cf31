"""With --confirm-rolled-back, a held row is paid although its invoice has been paid under another id."""

from support.payment_files import pay_file
from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster:
        node, due_time = cluster.nodes[0], format_time(time.time() + 3600)
        text = f"id,payee,amount,invoice,process_after\nrow,member-1,7.00,INV-88,{due_time}\n"
        require_value(pay_file(cluster, text)[0].returncode == 0, "the row is scheduled")
        backup_directory = create_backup(cluster, node)
        submit_saved_payment(node, "replacement", "member-1", 700, invoice="INV-88")
        restore_member(cluster, 0, backup_directory)
        is_held = lambda: node.call_api("GET", "/v1/payments/row").body.get("waiting_on") == "confirmation"
        require_value(wait_until(is_held, 60), "the row is held")
        result, _ = pay_file(cluster, text, "--confirm-rolled-back")
        if result.returncode == 0:
            return "the row is confirmed without --allow-duplicates"
        require_value("replacement" in result.stderr and is_held(), result.stderr)
        result, _ = pay_file(cluster, text, "--confirm-rolled-back", "--allow-duplicates")
        require_value(result.returncode == 0 and not is_held(), "--allow-duplicates confirms the row")


run_reproduction(reproduce_bug)
