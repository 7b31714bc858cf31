# open:
# open: --reboot
"""Payments must go on for half the closing window of a ledger outage, also across an upgrade or a reboot.

The network runs KUPARI_OLD_BINARY, its ledger stops, and the members upgrade one after another. With --reboot, it runs KUPARI_BINARY from
the start, member 3 is down, and members 0 and 1 reboot together. A node ignores `ledger-height` after a reboot, so the script deletes that file.
With --control, the ledger stops only after the upgrade, or the file stays.
"""

from support.prelude import *

TIMEOUT_SECONDS = 25


def reproduce_bug():
    is_reboot, new_binary = "--reboot" in sys.argv, os.path.abspath(os.environ["KUPARI_BINARY"])
    if not is_reboot:
        os.environ["KUPARI_BINARY"] = os.environ["KUPARI_OLD_BINARY"]
    with create_cluster("--closing-window", "2h", replica_count=3) as cluster:
        payer = cluster.members[2][0]
        if is_reboot or not IS_CONTROL:
            cluster.ledger.kill()
        submit_saved_payment(payer, "before", "member-0", 1)
        if is_reboot:
            for member in (3, 0, 1):
                kill_member(cluster, member)
            for node in cluster.members[0] + cluster.members[1]:
                if not IS_CONTROL:
                    pathlib.Path(node.data_directory, "ledger-height").unlink(missing_ok=True)
                node.start()
        else:
            for member, nodes in enumerate(cluster.members):
                kill_member(cluster, member)
                for node in nodes:
                    node.binary = new_binary
                    node.start()
                time.sleep(1)
            if IS_CONTROL:
                cluster.ledger.kill()
                cluster.ledger.binary = new_binary
                cluster.ledger.start()
                require_value(cluster.wait_until_ready(cluster.nodes, 30), "the upgraded nodes are ready")
                cluster.ledger.kill()

        def is_saved():
            return payer.submit_payment("after", "member-0", 1, wait=1).status == 201

        if wait_until(is_saved, TIMEOUT_SECONDS, 0.2):
            return None
        reason = cluster.members[0][0].get_status().get("waiting_on")
        cluster.ledger.binary = new_binary
        cluster.ledger.start()
        print_log("saved after the ledger returned:", bool(wait_until(is_saved, 20, 0.2)))
        return f"nothing is saved for {TIMEOUT_SECONDS} s, although half the closing window is 1 h; member 0 waits on {reason!r}"


run_reproduction(reproduce_bug)
