# fixed:
# fixed: --address-book
"""A node that is running with valid files must start with an empty disk too. The ledger runs throughout.

A firm has joined, and the operator has added it to the node's `deny_file`, or with --address-book to its address
book. With --control, the operator adds nothing.
"""

import json
import os

from common import *
from support.operations import allocate_address


def run_checked(cluster, *arguments):
    result = cluster.run_command(*arguments)
    require_value(result.returncode == 0, f"{arguments[:2]}: {result.stderr}")
    return result.stdout


def admit_member(cluster, name, address):
    """Follows steps 1 to 3 of docs/membership.md, "Joining"."""
    get_path = lambda *names: os.path.join(cluster.root_directory, *names)
    genesis, application = ["--genesis", get_path("net", "genesis.json")], get_path("application.json")
    run_checked(cluster, "keys", "generate", "--key-file", get_path("node.key"))
    owner_key = re.search(
        "[0-9a-f]{64,}", run_checked(cluster, "keys", "generate", "--key-file", get_path("owner.key"))
    )[0]
    keys = ["--key-file", get_path("node.key"), "--owner-public-key", owner_key]
    amounts = ["--deposit", "100000", "--bond", "100000000"]
    run_checked(
        cluster,
        "member",
        "apply",
        *genesis,
        "--member",
        name,
        *keys,
        "--address",
        address,
        *amounts,
        "--output",
        application,
    )
    issuer = [
        "--key-file",
        get_path("net", "ledger", "ledger.key"),
        "--ledger-url",
        f"http://127.0.0.1:{cluster.ledger.port}",
    ]
    run_checked(cluster, "member", "confirm", application, *genesis, *issuer, "--yes")
    for nodes in cluster.members[:3]:
        run_checked(cluster, "member", "approve", name, "--config", nodes[0].config_file)


def reproduce_bug():
    with create_cluster(replica_count=3) as cluster:
        node, address = cluster.members[0][2], allocate_address()
        admit_member(cluster, "newcomer", address)
        time.sleep(2)
        if "--address-book" in sys.argv:
            path = os.path.join(cluster.root_directory, "net", "addresses.json")
            with open(path) as input_file:
                contents = {**json.load(input_file), "newcomer": [address]}
        else:
            path, contents = os.path.join(os.path.dirname(node.config_file), "deny.json"), [{"member": "newcomer"}]
        if not IS_CONTROL:
            with open(path, "w") as output_file:
                json.dump(contents, output_file)
        run_checked(cluster, "config", "check", "--config", node.config_file)
        restart_server(node, node.binary)
        require_value(cluster.wait_until_ready([node], 40), "the node accepts its files while it has its data")

        node.replace_disk()
        node.start()
        wait_until(lambda: node.is_ready() or node.process.poll() is not None, 60, 0.2)
        if not node.is_ready():
            return f"the node with an empty disk has exit code {node.process.poll()}: {read_errors(node, 1)}"


run_reproduction(reproduce_bug)
