"""A trio with one corrupt history byte on one node never starts after the upgrade from 0.1.0 (KUPARI_OLD_BINARY).

`--control` leaves the byte unchanged.
"""

from support.storage import *


def reproduce_bug():
    new_binary = os.path.abspath(os.environ["KUPARI_BINARY"])
    os.environ["KUPARI_BINARY"] = os.environ["KUPARI_OLD_BINARY"]
    with create_cluster(replica_count=3) as cluster:
        nodes, servers = cluster.members[0], [cluster.ledger] + cluster.nodes
        fill_history(nodes[0])
        time.sleep(2)
        for server in servers:
            server.kill()
        if not IS_CONTROL:
            invert_byte(os.path.join(nodes[2].data_directory, "history"), 5000)
        for server in servers:
            server.binary = new_binary
            server.start()
        if not cluster.wait_until_ready(nodes, 35):
            require_value(cluster.wait_until_ready(cluster.members[1], 1), "the other members are ready")
            return f"member 0 is down after 35 s: {[node.get_status().get('waiting_on') for node in nodes]}"


run_reproduction(reproduce_bug)
