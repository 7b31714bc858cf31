# fixed:
# fixed: --concurrent
"""`kupari token revoke` exits 0, and the token keeps paying.

Default: the configuration file has an unrelated invalid setting (a misspelled `[archive]` field), saved but not yet applied.
`--concurrent`: the file is valid, and eight revocations of different tokens run at the same time.
`--control` omits the invalid setting, and runs the revocations in sequence.
"""

import copy

from support.operator_commands import *


def create_client(cluster, node, name):
    result = cluster.run_command("token", "create", "--config", node.config_file, "--name", name, "--scope", "pay")
    require_value(result.returncode == 0, f"token create: {result.stderr}")
    client = copy.copy(node)
    client.token, client.idle_connections = result.stdout.strip(), type(node.idle_connections)()
    return client


def reproduce_bug():
    is_concurrent = "--concurrent" in sys.argv
    with create_cluster() as cluster:
        node = cluster.members[0][0]
        names = [f"erp-{index}" for index in range(int(get_argument("--tokens", 8)) if is_concurrent else 1)]
        clients = {name: create_client(cluster, node, name) for name in names}
        require_value(
            wait_until(lambda: all(client.get_status() for client in clients.values()), 5),
            "every new token is accepted",
        )
        if not is_concurrent and not IS_CONTROL:
            append_config(node, f'\n[archive]\ndirectory = "{cluster.root_directory}"\nlocal_history_mb = 512\n')
        processes = {}
        for name in names:
            processes[name] = subprocess.Popen(
                [cluster.binary, "token", "revoke", "--config", node.config_file, "--name", name]
            )
            if IS_CONTROL:
                processes[name].wait()
        revoked_names = [name for name, process in processes.items() if process.wait() == 0]
        time.sleep(5)
        paying_names = [
            name for name in revoked_names if clients[name].submit_payment(name, "member-1", 100, wait=10).status == 201
        ]
        if paying_names:
            return (
                f"{len(paying_names)} of {len(revoked_names)} tokens made a saved payment 5 s after `token revoke` exited 0; "
                f"status warnings: {node.get_status()['warnings']}"
            )


run_reproduction(reproduce_bug)
