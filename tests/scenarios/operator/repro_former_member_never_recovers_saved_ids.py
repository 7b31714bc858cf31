# fixed:
# fixed: --withdrawal
# fixed: --evicted
# fixed: --former-payer
"""A saved payment loses its id "only if its payee's copy and the three others are gone too" (docs/fault-model.md, 4).

A firm takes a backup, pays, leaves and gets its bond back. It then loses its disk and restores the backup. Its payee and
all of its successors run with intact disks. With --control, its bond is still locked at the restore.
With --withdrawal, the payment is a withdrawal, of which only the other members' copies have the id.
With --evicted, the firm loses no disk: it is down while it is paid and evicted, and returns after its bond has.
With --former-payer, the payee stays a member: it is down while its payer leaves, and that payer's nodes keep running.
"""

from support.founded_network import *

PAYEE = "ledger" if "--withdrawal" in sys.argv else "m1"


def wait_for_departure(network, firm):
    require_value(network.wait_for_committee(list(network.firms)[:4]), f"{firm.name} is out of the committee")
    if not IS_CONTROL:
        require_value(wait_until(lambda: network.get_account(firm)["bond_minor"] == "0", 60, 1), "the bond returns")
        time.sleep(2)


def check_evicted_firm(network, firm):
    firm.kill()
    network[0].require_payment("invoice-7", firm.name, 700)
    network.cast_votes([network[index] for index in range(4)], "evict", firm.name)
    wait_for_departure(network, firm)
    firm.start()
    if not wait_until(lambda: "invoice-7" in firm.list_received_ids(), 80, 1):
        ranges = require_value(firm.list_events("payment.missing_range"), "the feed reports the payment as a sum")
        return f"the payer runs, but the evicted payee never gets the id invoice-7, only {ranges}"


def check_former_payer(network, firm):
    payee = network[3]
    payee.kill()
    firm.require_payment("invoice-7", payee.name, 700)
    firm.require_owner_command("leave", "--yes")
    wait_for_departure(network, firm)
    payee.start()
    if not wait_until(lambda: "invoice-7" in payee.list_received_ids(), 80, 1):
        ranges = require_value(payee.list_events("payment.missing_range"), "the feed reports the payment as a sum")
        require_value(firm.nodes[0].get_payment("invoice-7")[0] == 200, "the payer runs and has the id")
        return f"the former payer runs, but its payee never gets the id invoice-7, only {ranges}"


def check_restored_firm(network, firm):
    node = firm.nodes[0]
    backup_directory = network.create_backup(node)
    firm.require_payment("invoice-7", PAYEE, 700)
    firm.require_owner_command("leave", "--yes")
    wait_for_departure(network, firm)
    node.wipe()
    require_value(network.restore_node(node, backup_directory).returncode == 0, "the restore succeeds")
    node.start()
    if wait_until(lambda: node.get_payment("invoice-7")[0] == 200, 75, 0.5):
        return None
    require_value(all(network[index].nodes[0].is_ready() for index in range(4)), "the other members are ready")
    require_value(node.get_payment("earlier")[0] == 200, "the node serves the backup's payments")
    print_log("lookup:", node.get_payment("invoice-7")[0], "warnings:", node.get_status()["warnings"])
    require_value(node.call_api("POST", f"/v1/unrecovered/{PAYEE}/reconcile")[0] < 300, "the reconciliation succeeds")
    time.sleep(5)
    return (
        f"the saved id invoice-7 does not return. After kupari reconcile, its lookup gets {node.get_payment('invoice-7')[0]}, "
        f"the feed's payment.unrecovered_range events are {firm.list_events('payment.unrecovered_range')}, "
        f"and unreported_minor is {node.call_api('GET', '/v1/balance')[1]['unreported_minor']}"
    )


def reproduce_bug():
    with Network((1,) * 5, closing_window="600s" if IS_CONTROL else "12s") as network:
        firm = network[4]
        firm.require_payment("earlier", "m0", 5)
        if "--evicted" in sys.argv:
            return check_evicted_firm(network, firm)
        return (check_former_payer if "--former-payer" in sys.argv else check_restored_firm)(network, firm)


run_reproduction(reproduce_bug)
