"""After a key replacement, a node with an empty disk exits at every start while the ledger is down.

Its siblings run, and have the ledger's signed list of keys. The script restarts the node like the shipped service unit.
`--control` replaces no key.
"""

from record_cluster import Cluster, require_value, run_reproduction, wait_until


def reproduce_bug(is_control):
    with Cluster([10**6] * 4, [3, 2, 2, 2], ["--block-interval", "500ms"], has_proxies=False) as cluster:
        nodes = cluster.members[0]
        if not is_control:
            (key_file, _), (_, owner_public_key) = cluster.create_key(), cluster.create_key()
            arguments = [
                "--new-key-file",
                key_file,
                "--new-owner-key",
                owner_public_key,
                "--config",
                nodes[0].config_file,
            ]
            cluster.require_command("member", "rotate-keys", *arguments)
            cluster.install_key(0, key_file)
            for node in nodes:
                node.kill(), node.start()
        body = {"id": "before", "payee": "member-1", "amount_minor": "5"}
        require_value(
            wait_until(lambda: nodes[2].call_api("POST", "/v1/payments?wait=5s", body).status == 201, 60),
            "the member pays",
        )
        require_value(wait_until(lambda: all(node.is_ready() for node in cluster.nodes), 60), "every node is ready")
        cluster.ledger.kill()
        nodes[2].replace_disk()
        if not wait_until(lambda: nodes[2].start() or nodes[2].is_node_ready(), 30, 1):
            require_value(nodes[2].unexpected_exits, "the node has exited")
            print(nodes[2].unexpected_exits[-1][2][-1])
            return f"the node with the empty disk has not rejoined after 30 s, and has exited {len(nodes[2].unexpected_exits)} times"


run_reproduction(reproduce_bug)
