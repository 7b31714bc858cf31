"""After a staged upgrade, a payer cannot pay although a quorum has upgraded. Needs KUPARI_OLD_BINARY.

Members 1 and 2 stop with a lock on the payer's first batch, before they store its certificate. The payer signs a second batch.
Members 1 to 3 upgrade and finish the first batch, which member 3 locks only now. Then member 2 is down, and the payer upgrades.
`--control` upgrades the payer before the others.
"""

from support.prelude import *


def upgrade_servers(cluster, *servers):
    for server in servers:
        server.kill()
        cluster.binary = server.binary = os.environ["KUPARI_BINARY"]
        server.start()


def reproduce_bug():
    options = ["--replicas", "1", "--deposit", str(DEPOSIT), "--block-interval", "500ms"]
    old_binary = get_argument("--old-binary", os.environ["KUPARI_OLD_BINARY"])
    with Cluster(binary=old_binary, options=options, log_directory=os.environ.get("KUPARI_LOG_DIRECTORY")) as cluster:
        payer, early_endorser, late_endorser, absent_member = cluster.nodes
        submit_saved_payment(payer, "earlier", "member-1", 1)
        time.sleep(1)
        absent_member.kill()
        late_endorser.pause()
        payer.submit_payment("first", "member-3", 5)
        time.sleep(3)
        early_endorser.kill()
        late_endorser.resume()
        is_saved = wait_until(lambda: payer.get_payment_status("first") == "saved", 5, 0.001)
        late_endorser.kill()
        require_value(is_saved, "the first batch is saved")
        payer.submit_payment("second", "member-1", 7)
        require_value(wait_until(lambda: payer.get_payment_status("second") == "pending", 10), "a batch is pending")
        upgrade_servers(cluster, cluster.ledger, *[payer] * IS_CONTROL, early_endorser, late_endorser, absent_member)
        require_value(
            wait_until(lambda: get_saved_balance(absent_member) == DEPOSIT + 5, 30), "the first batch arrives"
        )
        late_endorser.kill()
        if not IS_CONTROL:
            upgrade_servers(cluster, payer)
        is_connected = lambda: get_member_status(payer).get("connected_member_count") == 3
        require_value(wait_until(is_connected, 30), "the upgraded quorum is connected")
        require_value(cluster.wait_until_ready([early_endorser, absent_member], 30), "members 1 and 3 are ready")
        submit_saved_payment(absent_member, "other", "member-1", 1)
        if not wait_until(lambda: payer.get_payment_status("second") in PAID_STATUSES, 25):
            reason = payer.get_status().get("waiting_on")
            late_endorser.start()
            is_paid = wait_until(lambda: payer.get_payment_status("second") in PAID_STATUSES, 20)
            print_log("paid once member 2 is back:", bool(is_paid))
            return f"the payer waits on {reason!r}, while the other two members pay"


run_reproduction(lambda: retry_setup(reproduce_bug, 3))
