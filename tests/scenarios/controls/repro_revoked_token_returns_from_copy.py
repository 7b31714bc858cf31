# fixed:
"""A token whose revocation was confirmed must not return from the copy of a sole writer.

A pair's sole writer creates a token, pays, and loses its disk while three of ten members are down. They have the id of
that payment, so the token's copy is not applied yet. The administrator revokes the token. The node, which writes alone
again, then loses its disk once more, and the three members return. A revocation that got only 503 is repeated then.

--control keeps the disk after the revocation.
"""

import http.client

from support.founded_network import *


def get_token_status(node, token):
    connection = http.client.HTTPConnection(node.network.host, node.api_port, timeout=10)
    try:
        connection.request("GET", "/v1/balance", headers={"Authorization": "Bearer " + token})
        return connection.getresponse().status
    except (OSError, http.client.HTTPException):
        return 0
    finally:
        connection.close()


def call_until_answered(node, method, path, body=None, timeout=60):
    def attempt_call():
        response = node.call_api(method, path, body)
        return response[0] not in (0, 503) and response

    return require_value(wait_until(attempt_call, timeout, 0.3), f"{method} {path} is answered")


def wait_until_recovered(firm):
    is_recovered = lambda: all(node.call_api("GET", "/v1/balance")[0] == 200 for node in firm.nodes)
    require_value(wait_until(is_recovered, 60, 0.3), "both nodes serve the balance")


def reproduce_bug():
    with Network((2,) + (1,) * 9) as network:
        firm, successors = network[0], [network[index] for index in (1, 2, 3)]
        writer, sibling = firm.nodes
        sibling.kill()
        firm.require_payment("alone", "m1", 1)
        status, body = call_until_answered(
            writer, "POST", "/v1/tokens", {"name": "erp", "permissions": ["read", "pay"]}
        )
        require_value(status == 201, f"the token is created, got {status} {body}")
        token = body["token"]
        for successor in successors:
            successor.kill()
        writer.wipe()
        firm.start()
        wait_until_recovered(firm)
        is_shared = lambda: (
            writer.get_status().get("node", {}).get("in_sync_count") == 2
            or (sibling.get_status().get("node", {}).get("in_sync_count") == 2)
        )
        require_value(wait_until(is_shared, 60), "both nodes are in sync")

        sibling.kill()
        is_alone = lambda: (
            writer.call_api("GET", "/v1/balance")[0] == 200 and writer.get_status()["node"]["single_node"]
        )
        require_value(wait_until(is_alone, 60), "the node writes alone")
        is_answered = wait_until(lambda: writer.call_api("DELETE", "/v1/tokens/erp")[0] not in (0, 503), 10)
        writer.kill() if IS_CONTROL else writer.wipe()
        for member in [firm, *successors]:
            member.start()
        firm.require_ready(90)
        require_value(wait_until(lambda: writer.get_payment("unused")[0] == 404, 60), "an unused id gets 404")
        if not is_answered:
            call_until_answered(writer, "DELETE", "/v1/tokens/erp")
        status = wait_until(lambda: (it := get_token_status(writer, token)) in (200, 401) and it, 30)
        require_value(status in (200, 401), f"the token has a definite answer, got {status}")
        if status == 401:
            return None
        firm.token = token
        status, payment = writer.submit_payment("stolen", "m5", 1000)
        return f"the revoked token works again, and its payment gets {status} {payment.get('status')}"


run_reproduction(reproduce_bug)
