"""A `settled` payment names its statement, also after a ledger restore.

Member 0 is down while its payment settles. The ledger then loses its disk and is restored, and member 0 returns.
`--control` keeps the ledger's disk.
"""

from support.prelude import *

WINDOW_BLOCK_COUNT = 20


def reproduce_bug():
    with create_cluster("--challenge-window", f"{WINDOW_BLOCK_COUNT // 2}s") as cluster:
        payer, payee = cluster.nodes[:2]
        submit_saved_payment(payer, "invoice", "member-1", 700)
        require_value(wait_until(lambda: get_saved_balance(payee) == DEPOSIT + 700, 30), "member 1 has the payment")
        payer.kill()
        require_value(
            wait_for_settlement([payee], lambda: payee.call_api("GET", "/v1/statements").body.get("data"), 120),
            "member 1 has a statement",
        )
        if not IS_CONTROL:
            cluster.ledger.replace_both_copies()
            result = cluster.run_command("ledger", "restore", "--config", cluster.ledger.config_file)
            require_value(result.returncode == 0, f"ledger restore: {result.stderr[-300:]}")
            cluster.ledger.start()
        payer.start()
        end_height = require_value(wait_until(lambda: get_ledger_state(cluster).get("height"), 30), "the ledger runs")
        end_height += 4 * WINDOW_BLOCK_COUNT

        def get_final_payment():
            payment = get_payment(payer, "invoice")
            is_overdue = get_ledger_state(cluster).get("height", 0) > end_height
            return (is_overdue or payment.get("status") == "settled") and payment

        payment = require_value(wait_until(get_final_payment, 240), "the ledger produces blocks")
        print_log(get_ledger_state(cluster)["height"], end_height)
        if not (payment.get("statement") and payment.get("settled_at")):
            return f"the payment is {payment.get('status')} without statement and settled_at"


run_reproduction(reproduce_bug)
