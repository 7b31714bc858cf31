# open:
"""`kupari tokens revoke` succeeds, but a configuration file's token with that name still pays through another node.

The operator has run `kupari token create --name erp` on each node, so each node has its own secret with that name.
With --control, the second node gets the first node's hash through `kupari token add`.
"""

import hashlib

from access_steps import *


def reproduce_bug():
    with create_cluster(replica_count=2) as cluster:
        first_node, second_node = cluster.members[0]
        token = create_configured_token(first_node, "erp", "pay")
        if IS_CONTROL:
            options = ["--name", "erp", "--scope", "pay", "--sha256", hashlib.sha256(token.encode()).hexdigest()]
            cluster.run_command("token", "add", "--config", second_node.config_file, *options)
            is_accepted = wait_until(lambda: send_request(second_node, token, "GET", "/v1/token").status == 200, 10)
            require_value(is_accepted, "the second node accepts the token")
        else:
            token = create_configured_token(second_node, "erp", "pay")
        result = run_client([first_node, second_node], first_node.token, "tokens", "revoke", "--name", "erp")
        print(f"kupari tokens revoke exits with {result.returncode} {result.stderr}")
        require_value(result.returncode == 0 or not IS_CONTROL, "the control's revocation succeeds")
        payment = build_payment("after-revocation", "member-1", 90000)
        response = call_api(second_node, token, "POST", "/v1/payments?wait=10s", payment)
        print(response)
        if result.returncode == 0 and response.status == 201:
            return "the token erp has paid 900.00 after `kupari tokens revoke --name erp` had succeeded"


run_reproduction(reproduce_bug)
