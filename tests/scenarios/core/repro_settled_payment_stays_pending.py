# fixed:
# fixed: --alone
"""A payer that loses its quorum between a certificate and its copies settles the payment, and exports that statement.

The payment is `settled` once the remaining member has its id. With --alone no other member remains, so it may stay `pending`.
--control takes the same two members down after the payment is saved.
"""

import sys
import time

from support.cluster import stop_process
from support.founded_network import IS_CONTROL, Network, print_log, require_value, run_reproduction, wait_until


def find_statement(node, sent_amount):
    statements = node.call_api("GET", "/v1/statements")[1].get("data", [])
    return statements and sum(int(it["sent_minor"]) for it in statements) == sent_amount and statements[0]


def reproduce_bug():
    with Network(settlement_interval="3s") as network:
        payer = network[0].nodes[0]
        network[0].require_payment("warm-up", "m1", 1)
        stop_process(network[1].nodes[0].process)
        rows = [
            {"id": "first", "payee": "m1", "amount_minor": "100"},
            {"id": "second", "payee": "m2", "amount_minor": "200"},
        ]
        payer.call_api("POST", "/v1/payments/bulk?wait=" + ("8s" if IS_CONTROL else "0s"), {"payments": rows})
        has_received = lambda: any(it["type"] == "payment.received" for it in network[2].nodes[0].read_feed() or [])
        require_value(wait_until(has_received, 10, 0.01), "m2 receives its payment")
        network[2].kill()
        network[1].kill()
        is_alone = "--alone" in sys.argv
        if is_alone:
            network[3].kill()

        statement = require_value(wait_until(lambda: find_statement(payer, 301), 25), "all payments settle")
        time.sleep(10)
        http_status, export = payer.call_api("GET", f"/v1/statements/{statement['number']}", timeout=15)
        payment_status = payer.get_payment("second")[1]["status"]
        balance = payer.call_api("GET", "/v1/balance")[1]
        print_log(http_status, export.get("detail"), payment_status, balance)
        if (http_status, balance["saved_unsettled_minor"]) == (200, "0") and (is_alone or payment_status == "settled"):
            return None
        return (
            f"10 s after its statement, the payment is {payment_status}, the export gets {http_status}, "
            f"and saved_unsettled_minor is {balance['saved_unsettled_minor']}"
        )


run_reproduction(reproduce_bug)
