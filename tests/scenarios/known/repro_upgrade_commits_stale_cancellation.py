# fixed:
"""After an upgrade and a reported rollback, a saved withdrawal has the status `cancelled`, which means never paid.

Needs KUPARI_OLD_BINARY. Under it, a trio's leader logs a cancellation that it cannot commit. The trio restarts without that disk, pays the
withdrawal and loses its other disks. The first disk is put back, and the network upgrades. With --control, there is no cancellation.
"""

from support.operator_commands import *


def reproduce_bug() -> str | None:
    options = ["--replicas", "3", "--block-interval", "500ms", "--deposit", str(DEPOSIT)]
    with Cluster(os.environ["KUPARI_OLD_BINARY"], options=options) as cluster:
        cluster.expects_lost_ids = True
        leader = require_value(wait_until(lambda: cluster.find_leader(0), 30), "member 0 has a leader")
        siblings = [node for node in cluster.members[0] if node is not leader]
        require_value(leader.submit_payment("paid", "ledger", DEPOSIT + 1).status == 202, "the withdrawal is queued")
        for sibling in siblings:
            sibling.pause()
        if not IS_CONTROL:
            response = leader.call_api("POST", "/v1/payments/paid/cancel", timeout=1)
            require_value(response.status in (0, 503), "the cancellation gets no definite answer")
        kill_member(cluster, 0)
        saved_directory = leader.data_directory + "-saved"
        os.rename(leader.data_directory, saved_directory)
        start_member(cluster, 0)
        submit_saved_payment(cluster.members[1][0], "funds", "member-0", 1)
        require_value(
            wait_until(lambda: leader.get_payment_status("paid") in PAID_STATUSES, 60), "the withdrawal is saved"
        )
        for node in cluster.members[0]:
            node.replace_disk()
        os.rename(saved_directory, leader.data_directory)
        upgrade_servers(cluster, [cluster.ledger] + cluster.nodes)
        require_value(cluster.wait_until_ready(cluster.nodes, 90), "the upgraded nodes are ready")
        require_value(wait_until(lambda: get_saved_balance(leader) == 0, 30), "the balance has the withdrawal")
        if leader.get_payment_status("paid") == "cancelled":
            return "the saved withdrawal has the status cancelled"
        return None


run_reproduction(reproduce_bug)
