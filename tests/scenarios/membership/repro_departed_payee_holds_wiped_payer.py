# fixed:
# fixed: --no-copies
"""A member that loses its disks after a payee has left and stopped gets that payment's id back, and pays without an operator.

With --no-copies, only the payee has the id. After `kupari reconcile`, the feed must then report the sum.
With --control, the payee keeps running.
"""

import sys

from support.founded_network import IS_CONTROL, Network, require_value, run_reproduction, wait_until

HAS_COPIES = "--no-copies" not in sys.argv


def reproduce_bug():
    with Network(node_counts=(1,) * 5) as network:
        payer, payee, node = network[0], network[4], network[0].nodes[0]
        if not HAS_COPIES:
            payer.stop()
            node.config_file.write_text("receipt_backup_count = 0\n" + node.config_file.read_text())
            payer.start()
        payer.require_payment("invoice", "m4", 300)
        require_value(wait_until(lambda: "invoice" in payee.list_received_ids(), 30), "m4 receives the payment")
        payee.require_owner_command("leave", "--yes")
        require_value(network.wait_for_committee(["m0", "m1", "m2", "m3"]), "m4 is out of the committee")
        if not IS_CONTROL:
            payee.stop()
        payer.wipe()
        payer.start()
        if HAS_COPIES or IS_CONTROL:
            if not payer.pay("later", "m1", 1, timeout=40):
                return f"a payment waits after the disk loss: {node.get_payment('later')}"
            sequence = wait_until(lambda: node.get_payment("invoice")[1].get("sequence"), 20)
            return None if sequence else "the id of the payment to the former member is lost"
        is_reconciled = wait_until(lambda: node.call_api("POST", "/v1/unrecovered/m4/reconcile")[0] == 202, 60)
        require_value(is_reconciled, "the reconciliation gets 202")
        ranges = wait_until(lambda: payer.list_events("payment.unrecovered_range"), 30)
        unreported = node.call_api("GET", "/v1/balance")[1].get("unreported_minor")
        if not ranges:
            return f"the feed has no event for the sum, and unreported_minor is {unreported}"
        return None


run_reproduction(reproduce_bug)
