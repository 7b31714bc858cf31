"""Late details are added to the statement, so every payment that a search assigns to a statement is an entry of it.

The dishonest member pays member-0 64 times in one batch of format 2, and answers its query with a receipt that has only the first chunk of 32 payments
and no remittances. After the feed has reported the whole amount, member-0 imports the complete receipt and exports the statement.
With --control, the answer has both chunks.
"""

import sys

sys.dont_write_bytecode = True
from support.dishonest_member import IS_CONTROL, DishonestCluster, require_value, run_reproduction, wait_until

PAYMENT_COUNT, AMOUNT = 64, 100


def sum_amounts(node, *event_types):
    return sum(int(event["data"]["amount_minor"]) for event in node.read_feed() or [] if event["type"] in event_types)


def reproduce_fault():
    with DishonestCluster(4, ["--block-interval", "1s"]) as cluster:
        payee, total = cluster.members[0][0], PAYMENT_COUNT * AMOUNT
        remittances = [{"id": f"INV-{index}"} for index in range(PAYMENT_COUNT)]
        batch = cluster.append_batch(
            cluster.append_batch(0, is_legacy=True),
            payments=[[0, AMOUNT]] * PAYMENT_COUNT,
            remittance_groups=[remittances],
        )
        cluster.send_command(
            "start_answering_queries", batch=batch, chunk_count=2 if IS_CONTROL else 1, interval_ms=3_600_000
        )
        require_value(
            wait_until(lambda: sum_amounts(payee, "payment.received", "payment.missing_range") == total, 90, 1),
            "the feed reports the amount",
        )
        receipt = cluster.send_command("export_receipt", batch=batch)
        require_value(
            wait_until(lambda: payee.call_api("POST", "/v1/receipts", receipt).status == 202, 10),
            "the receipt is imported",
        )
        require_value(
            wait_until(lambda: sum_amounts(payee, "payment.details_received") == total, 10),
            "the feed reports all details",
        )
        require_value(
            cluster.run_command("settle", "--config", payee.config_file).returncode == 0, "kupari settle succeeds"
        )
        entries = require_value(
            wait_until(lambda: payee.call_api("GET", "/v1/statements/1").body.get("entries"), 30, 0.5),
            "statement 1 is exported",
        )
        payments = payee.call_api("GET", "/v1/payments?direction=incoming&limit=100").body["data"]
        listed_count, entry_count = (
            sum(payment.get("statement") == 1 for payment in payments),
            sum(bool(entry.get("id")) for entry in entries),
        )
        if entry_count != PAYMENT_COUNT:
            return f"the search lists {listed_count} payments in statement 1, but its export has {entry_count}, and ends with {entries[-1]}"


run_reproduction(reproduce_fault)
