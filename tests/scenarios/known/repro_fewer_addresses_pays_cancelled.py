"""The documented change from three addresses to one loses committed writes, and reports no rollback.

Node 0 is down while its siblings, without a quorum, cancel an unfunded payment. All nodes stop, and node 0 continues as the only
address, by docs/operations.md. A deposit then pays the payment. `--control` keeps node 0 running during the cancellation.
"""

from support.operator_commands import *


def reproduce_bug():
    with create_cluster(replica_count=3) as cluster:
        node, sibling, _ = cluster.members[0]
        require_value(
            node.submit_payment("invoice", "member-1", DEPOSIT + 1).status == 202, "the unfunded payment is accepted"
        )
        time.sleep(1)
        cluster.partition_members([0], [1, 2, 3])
        time.sleep(0.5)
        if not IS_CONTROL:
            stop_server(node)
        require_value(
            wait_until(lambda: sibling.cancel_without_quorum("invoice"), 15),
            "the payment is cancelled",
        )
        time.sleep(1)
        for server in cluster.members[0]:
            stop_server(server)
            os.remove(os.path.join(server.data_directory, "network.json"))
        address_file = pathlib.Path(cluster.root_directory, "net", "addresses.json")
        addresses = json.loads(address_file.read_text())
        address_file.write_text(json.dumps({**addresses, "member-0": addresses["member-0"][:1]}))
        cluster.partition_members()
        node.start()
        require_value(cluster.wait_until_ready([node], 60), "node 0 is ready alone")
        require_value(cluster.submit_deposit(0, 100, "deposit"), "the deposit succeeds")
        if wait_until(lambda: node.get_payment_status("invoice") in PAID_STATUSES, 5):
            return (
                f"the cancelled payment is saved, after {len(list_events(node, 'member.rolled_back'))} rollback events"
            )


run_reproduction(reproduce_bug)
