"""A revocation must survive a rollback, also if the firm replaces its node key at the same time.

A firm revokes a leaked token, reverts its node's volume to a snapshot from just before, and freezes and replaces its
node key. The other members have the revocation, under the earlier key.

--control keeps the node key.
"""

import shutil
import signal
import time

from support.cluster import stop_process
from support.founded_network import IS_CONTROL, Network, print_log, require_value, run_reproduction


def call_with_token(node, token, *arguments):
    admin_token, node.firm.token = node.firm.token, token
    try:
        return node.call_api(*arguments)
    finally:
        node.firm.token = admin_token


def reproduce_bug():
    with Network() as network:
        firm, payee = network[0], network[1]
        node = firm.nodes[0]
        firm.separate_owner_key()
        status, body = node.call_api("POST", "/v1/tokens", {"name": "leaked", "permissions": ["read", "pay"]})
        require_value(status == 201, f"the token is created, got {body}")
        token = body["token"]
        firm.require_payment("first", payee.name, 1)
        time.sleep(2)
        stop_process(node.process)
        snapshot_directory = shutil.copytree(node.directory / "data", firm.directory / "snapshot")
        node.process.send_signal(signal.SIGCONT)
        require_value(node.call_api("DELETE", "/v1/tokens/leaked")[0] in (200, 204), "the token is revoked")
        require_value(call_with_token(node, token, "GET", "/v1/balance")[0] == 401, "the token gets 401")

        node.wipe()
        shutil.copytree(snapshot_directory, node.directory / "data")
        network.require_command("node", "confirm-move", "--config", node.config_file)
        if not IS_CONTROL:
            firm.require_owner_command("freeze")
            firm.rotate_keys()
        firm.start()
        firm.require_ready(90)
        print_log("rollbacks:", len(firm.list_events("member.rolled_back")))
        payment = {"id": "theft", "payee": payee.name, "amount_minor": "500"}
        status, body = call_with_token(node, token, "POST", "/v1/payments?wait=15s", payment)
        require_value(status in (201, 202, 401), f"the call has a definite answer, got {body}")
        return None if status == 401 else f"the revoked token works again: its payment is {body['status']}"


run_reproduction(reproduce_bug)
