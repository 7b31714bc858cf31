"""A revocation misses an unused secret with that name in the configuration file of a node that is stopped.

A secret that is created under the name afterwards must work.
"""

from access_steps import *


def reproduce_bug():
    with create_cluster(replica_count=3) as cluster:
        first_node, _, last_node = cluster.members[0]
        last_node.kill()
        result = cluster.run_command(
            "token", "create", "--config", last_node.config_file, "--name", "erp", "--scope", "pay"
        )
        old_token = next(word for word in result.stdout.split() if word.startswith("kupari_"))
        # Nodes present their tokens in the order of the file, so the leader has erp once it knows this one.
        cluster.run_command("token", "create", "--config", last_node.config_file, "--name", "marker", "--scope", "read")
        last_node.start()
        require_value(cluster.wait_until_ready([last_node], 60), "the node is ready")
        if not wait_until(
            lambda: send_request(first_node, first_node.token, "DELETE", "/v1/tokens/marker").status == 204, 20
        ):
            return "a token that only another node has cannot be revoked"
        last_node.kill()
        require_value(
            call_api(first_node, first_node.token, "DELETE", "/v1/tokens/erp").status == 204, "erp is revoked"
        )
        new_token = create_configured_token(first_node, "erp", "pay")
        last_node.start()
        require_value(cluster.wait_until_ready([last_node], 60), "the node is ready again")
        responses = [
            call_api(node, token, "POST", "/v1/payments?wait=20s", build_payment(name, "member-1", 1))
            for name, node, token in [("old", last_node, old_token), ("new", first_node, new_token)]
        ]
        if [response.status for response in responses] != [401, 201]:
            return f"the revoked and the new secret get {responses}"


run_reproduction(reproduce_bug)
