"""After a restore, the queued payment of a revoked token of the configuration file is paid without an approval.

The revocation made it wait for an approval. The restore keeps the revocation, but not that effect. A token that cannot
approve then confirms the payment, as the integration checklist tells it to. `--control` revokes a replicated token instead.
"""

import time

from record_cluster import Cluster, format_time, require_value, run_reproduction, wait_until


def create_token(node, name):
    response = node.call_api("POST", "/v1/tokens", {"name": name, "permissions": ["read", "pay"]})
    return require_value(response.body.get("token"), f"the token {name} is created")


def reproduce_bug(is_control):
    with Cluster([10**6] * 4, [2] * 4, ["--block-interval", "500ms"], has_proxies=False) as cluster:
        nodes, backup_directory = cluster.members[0], cluster.root_directory / "backup"
        node, clerk_token = nodes[0], create_token(nodes[0], "clerk")
        if is_control:
            leaked_token = create_token(node, "leaked")
        else:
            arguments = ["token", "create", "--config", node.config_file, "--name", "leaked", "--scope", "pay"]
            leaked_token = cluster.require_command(*arguments).split()[-1]
        require_value(
            wait_until(lambda: node.call_api("GET", "/v1/balance", token=leaked_token).status == 200, 10),
            "the token works",
        )
        due_time = time.time() + 8
        body = {"id": "suspect", "payee": "member-1", "amount_minor": "900000", "process_after": format_time(due_time)}
        require_value(
            node.call_api("POST", "/v1/payments", body, token=leaked_token).status == 202, "the payment is queued"
        )
        cluster.require_command("backup", "--config", node.config_file, "--output-directory", backup_directory)
        require_value(node.call_api("DELETE", "/v1/tokens/leaked").status == 204, "the token is revoked")

        def get_payment():
            return node.call_api("GET", "/v1/payments/suspect").body

        require_value(get_payment().get("waiting_on") == "approval", "the payment waits for an approval")
        for server in nodes:
            server.kill()
        for server in nodes:
            cluster.require_command(
                "restore", "--config", server.config_file, "--backup-directory", backup_directory, "--replace"
            )
        for server in nodes:
            server.start()
        require_value(wait_until(lambda: all(server.is_ready() for server in nodes), 60), "the member recovers")
        require_value(node.call_api("GET", "/v1/balance", token=leaked_token).status == 401, "the token stays revoked")
        print("after the restore:", get_payment())
        confirmation = node.call_api("POST", "/v1/payments/suspect/confirm", token=clerk_token)
        print("confirmation:", confirmation.status, confirmation.body)
        time.sleep(max(0, due_time - time.time()))
        if wait_until(lambda: get_payment().get("status") in ("saved", "settled"), 10):
            return f"the payment of the revoked token is paid without an approval: {get_payment()}"
        require_value(get_payment().get("status") in ("queued", "refused", "cancelled"), "the payment is unpaid")


run_reproduction(reproduce_bug)
