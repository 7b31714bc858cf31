"""After 404 from a cancellation that id is never paid, even after a restore.

m0 queues a payment and takes a backup. It loses its disk and starts empty. The client cancels the payment with its
ordinary token (read and pay, no limits), and gets 404. The operator then restores the backup, and confirms the restored queue.
With --control, the admin's token cancels.
"""

from support.founded_network import *


def call_with_token(node, token, *arguments):
    saved_token, node.firm.token = node.firm.token, token
    try:
        return node.call_api(*arguments)
    finally:
        node.firm.token = saved_token


def reproduce_bug():
    with Network(block_ms=250) as network:
        payer, node = network[0], network[0].nodes[0]
        payer.require_payment("first", "m1", 1)
        # The payment waits for funds, which m2 sends at the end.
        status, body = node.submit_payment("invoice", "m1", DEPOSIT + 100, wait=0)
        require_value(status == 202, f"the payment is queued: {status} {body}")
        backup_directory = network.create_backup(node)
        payer.wipe()
        payer.start()
        payer.require_ready()
        token = payer.token
        if not IS_CONTROL:
            status, body = node.call_api("POST", "/v1/tokens", {"name": "erp", "permissions": ["read", "pay"]})
            token = require_value(body.get("token"), f"the token is created: {status} {body}")
        cancel_payment = lambda: call_with_token(node, token, "POST", "/v1/payments/invoice/cancel")[0]
        require_value(wait_until(lambda: cancel_payment() == 404, 30), "the cancellation gets 404")
        result = network.restore_node(node, backup_directory)
        print_log("restore:", result.returncode, result.stderr.strip())
        if result.returncode != 0:
            node.wipe()
            require_value(network.restore_node(node, backup_directory).returncode == 0, "the restore succeeds")
        payer.start()
        payer.require_ready()
        network[2].require_payment("funds", "m0", 1_000)
        time.sleep(3)
        print_log("after the restore:", node.get_payment("invoice"))
        print_log("confirm:", node.call_api("POST", "/v1/payments/invoice/confirm")[0])
        if wait_until(lambda: "invoice" in network[1].list_received_ids(), 10):
            return "the payee has received an id whose cancellation got 404"


run_reproduction(reproduce_bug)
