# fixed:
"""A revoked token's payment must wait for an approval after a rollback, also if it was a file's token.

A pair runs on one node. A token is added to that node's configuration file, and submits an unfunded payment. The token
is revoked, and deleted from the file. The node loses its disk. The copy of the payment lists the token as a configured
one, and no node presents it any more. A token without `approve` confirms the returned payment.

--control leaves the revoked token in the file.
"""

import pathlib

from access_steps import *
from support.prelude import list_received_ids
from support.steps import start_member, wait_for_new_payment

AMOUNT = DEPOSIT + 1


def reproduce_bug():
    with create_cluster(replica_count=2) as cluster:
        writer, payee = require_value(cluster.find_leader(0), "member 0 has a leader"), cluster.members[2][0]
        clerk_token = create_token(writer, "clerk", ["read", "pay"])
        cluster.members[0][1 - writer.replica].kill()
        config_file = pathlib.Path(writer.config_file)
        original_config = config_file.read_text()
        require_value(wait_for_new_payment([writer], "member-1", 30), "the remaining node writes alone")
        leaked_token = create_configured_token(writer, "leaked", "pay")
        response = call_api(
            writer, leaked_token, "POST", "/v1/payments?wait=0s", build_payment("theft", "member-2", AMOUNT)
        )
        require_value(response.status == 202, f"the payment is accepted, got {response}")
        response = call_api(writer, writer.token, "DELETE", "/v1/tokens/leaked")
        require_value(response.status in (200, 204), f"the token is revoked, got {response}")
        require_value(get_payment(writer, "theft").get("waiting_on") == "approval", "the payment needs an approval")
        if not IS_CONTROL:
            config_file.write_text(original_config)

        writer.replace_disk()
        start_member(cluster, 0)
        require_value(wait_until(lambda: get_payment(writer, "theft").get("status") == "queued", 30), "it returns")
        require_value(cluster.submit_deposit(0, AMOUNT, "funds"), "the deposit succeeds")
        response = call_api(writer, clerk_token, "POST", "/v1/payments/theft/confirm")
        require_value(response.status == 200, f"the confirmation succeeds, got {response}")
        if wait_until(lambda: "theft" in list_received_ids(payee), 10):
            return "the revoked token's payment was paid without an approval"
        require_value(get_payment(writer, "theft").get("waiting_on") == "approval", "the payment needs an approval")
        return None


run_reproduction(reproduce_bug)
