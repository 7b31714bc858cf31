# fixed:
"""A payer that loses its disks must get back the ids that it paid to an offline payee, whatever keys it had before.

The payer replaces its node key five times, or with --control four times. Under its second key, it pays an offline
payee once. That payee then returns and receives the payment.
"""

import os

from common import *


def replace_key_again(cluster, node):
    """Like `replace_node_key`, for a member that has an owner key."""
    key_file = os.path.join(cluster.root_directory, "net", "member-0", "member.key")
    cluster.run_command("keys", "generate", "--key-file", key_file + ".new")
    options = ["--new-key-file", key_file + ".new", "--owner-key", key_file + ".owner", "--timeout", "60s"]
    result = cluster.run_command("member", "rotate-keys", "--config", node.config_file, *options)
    require_value(result.returncode == 0, f"rotate-keys: {result.stderr}")
    os.replace(key_file + ".new", key_file)
    restart_server(node, node.binary)
    require_value(cluster.wait_until_ready(cluster.nodes, 90), "every node is ready after the new key")


def pay_offline_payee(payer, payee, payment_id):
    stop_server(payee)
    require_value(
        wait_until(lambda: (payer.get_status().get("member_status") or {}).get("absent_members"), 30),
        "the payee is absent",
    )
    submit_saved_payments(payer, [payment_id], "member-4")
    time.sleep(3)


def reproduce_bug():
    with create_cluster(member_count=7, block_interval="300ms") as cluster:
        payer, payee = cluster.members[0][0], cluster.members[4][0]
        replace_node_key(cluster, 0)
        pay_offline_payee(payer, payee, "early")
        payee.start()
        require_value(
            wait_until(lambda: any(it["data"].get("id") == "early" for it in payee.read_feed() or []), 60),
            "early arrives",
        )
        for index in range(3 if IS_CONTROL else 4):
            replace_key_again(cluster, payer)
            submit_saved_payments(payer, [f"key-{index}"], "member-1")

        pay_offline_payee(payer, payee, "invoice-1")
        payer.replace_disk()
        payer.start()
        require_value(
            wait_until(lambda: payer.get_payment_status("key-0") in ("saved", "settled"), 60), "the payer has recovered"
        )
        payee.start()

        def find_outcome():
            unrecovered = [it for it in payer.read_feed() or [] if it["type"] == "payment.unrecovered_range"]
            return unrecovered or payer.get_payment_status("invoice-1") in ("saved", "settled")

        outcome = require_value(wait_until(find_outcome, 90, 0.5), "the payer has heard from its payee")
        if outcome is not True:
            return f"the id invoice-1 is lost, and the feed has payment.unrecovered_range: {outcome[0]['data']}"


run_reproduction(reproduce_bug)
