# fixed:
"""A pair's sole writer without a quorum answers a token's creation with 503. That must leave the name unused."""

from support.founded_network import *


def reproduce_bug():
    with Network((2, 1, 1, 1)) as network:
        firm, others = network[0], [network[1], network[2]]
        writer, sibling = firm.nodes
        sibling.kill()
        firm.require_payment("alone", "m3", 1)
        for member in others:
            member.kill()
        has_no_quorum = lambda: "members are connected" in (writer.get_status().get("waiting_on") or "")
        require_value(wait_until(has_no_quorum, 60), "the sole writer lacks a quorum")
        create_token = lambda: writer.call_api("POST", "/v1/tokens", {"name": "erp", "permissions": ["read"]}, 30)[0]
        require_value(create_token() == 503, "the creation gets 503")
        status, body = writer.call_api("GET", "/v1/tokens", timeout=30)
        require_value(status == 200, f"the tokens are listed, got {status}")
        return "the refused token has taken its name" if any(it["name"] == "erp" for it in body["data"]) else None


run_reproduction(reproduce_bug)
