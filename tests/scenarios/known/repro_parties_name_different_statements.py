# open:
"""Both parties have a payment in the same statement, also if the ledger loses that settlement while the payee is down.

With `--control`, the ledger is only restarted.
"""

from support.statements import *


def reproduce_bug():
    with create_cluster() as cluster:
        payer, payee, ledger = cluster.members[0][0], cluster.members[1][0], cluster.ledger
        stop_server(ledger)
        ledger_backup = shutil.copytree(ledger.data_directory, os.path.join(cluster.root_directory, "ledger-backup"))
        ledger.start()
        stop_server(payee)
        submit_saved_payment(payer, "first", "member-1", 700)
        settle_payments(payer)
        number = require_value(wait_until(lambda: get_payment(payer, "first").get("statement"), 30), "it settles")
        ledger.kill()
        payee.start()
        if not IS_CONTROL:
            ledger.replace_disk(ledger_backup)
            result = cluster.run_command("ledger", "restore", "--config", ledger.config_file)
            require_value(result.returncode == 0, f"ledger restore: {result.stderr}")
        ledger.start()
        submit_saved_payment(payer, "second", "member-2", 50)
        settle_payments(payer)

        def find_payee_statement():
            statements = list_client_statements(payee.read_feed() or [])
            return next((it["number"] for it in statements if int(it["received_minor"]) == 700), None)

        payee_number = require_value(wait_until(find_payee_statement, 60), "a statement of the payee has the payment")
        if payee_number != number:
            return f"the payment is in the payer's statement {number}, but in the payee's statement {payee_number}"


run_reproduction(reproduce_bug)
