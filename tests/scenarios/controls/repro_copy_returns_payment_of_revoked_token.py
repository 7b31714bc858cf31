"""A revoked token's payment returns from a sole writer's copy without the approval that the revocation had required.

A pair runs on one node. That node creates a token, which submits an unfunded payment. The token is revoked, and the
payment then waits for an approval. The node loses its disk. A token without `approve` confirms the returned payment.

--control creates the token while both nodes run.
"""

from access_steps import *
from support.prelude import list_received_ids
from support.steps import start_member

AMOUNT = DEPOSIT + 1


def reproduce_bug():
    with create_cluster(replica_count=2) as cluster:
        writer, payee = require_value(cluster.find_leader(0), "member 0 has a leader"), cluster.members[2][0]
        clerk_token = create_token(writer, "clerk", ["read", "pay"])
        leaked_token = create_token(writer, "leaked", ["read", "pay"]) if IS_CONTROL else None
        cluster.members[0][1 - writer.replica].kill()
        leaked_token = leaked_token or create_token(writer, "leaked", ["read", "pay"])
        response = call_api(
            writer, leaked_token, "POST", "/v1/payments?wait=0s", build_payment("theft", "member-2", AMOUNT)
        )
        require_value(response.status == 202, f"the payment is accepted, got {response}")
        response = call_api(writer, writer.token, "DELETE", "/v1/tokens/leaked")
        require_value(response.status in (200, 204), f"the token is revoked, got {response}")
        require_value(get_payment(writer, "theft").get("waiting_on") == "approval", "the payment needs an approval")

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
