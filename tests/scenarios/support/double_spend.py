"""A double spend by member 3, which runs its unchanged nodes from two copies of their directories."""

from support.restore import *


def make_first_payment(network, prepare_payment=lambda: None):
    """Member 3 pays its deposit to member 0, with the votes of members 0 and 2. Returns the earlier copies of its directories."""
    payer_copies = network.copy_disks(3)
    network.partition_members([1], [0, 2, 3])
    time.sleep(1)
    prepare_payment()
    balance = get_saved_balance(payee := network.members[0][0])
    submit_saved_payment(network.members[3][0], "first", 0, OPENING_DEPOSIT)
    require_value(
        wait_until(lambda: get_saved_balance(payee) == balance + OPENING_DEPOSIT, 10),
        "member 0 receives the first payment",
    )
    kill_member(network, 3)
    return payer_copies


def restart_payer(network, payer_copies):
    """Starts member 3 from `payer_copies` while member 0 is cut off."""
    network.partition_members([0], [1, 2, 3])
    for node, copy in zip(network.members[3], payer_copies):
        node.replace_disk(copy)
        node.start()


def make_second_payment(network):
    """Member 3 pays the same funds to member 1. Returns a description if that is saved too."""
    first_payee, second_payee, honest_node, payer = [nodes[0] for nodes in network.members]

    def submit_payment():
        if get_abstained_payer_count(payer):
            payer.call_api("POST", "/v1/abstention/end")
        return payer.submit_payment("second", "member-1", OPENING_DEPOSIT, wait=2).status == 201

    wait_until(submit_payment, 25, 0.5)
    is_saved_twice = wait_until(lambda: "second" in list_received_ids(second_payee), 3, 0.5)
    balances = [get_saved_balance(first_payee), get_saved_balance(second_payee)]
    print(
        "abstained_payer_count of member 2:",
        get_abstained_payer_count(honest_node),
        "warnings:",
        honest_node.get_status().get("warnings"),
    )
    if not is_saved_twice:
        print(
            "/readyz:", [nodes[0].call_api("GET", "/readyz").body.get("detail", "ready") for nodes in network.members]
        )
        return None
    network.partition_members()
    wait_for_settlement(network.nodes, lambda: network.get_accounts()["is_halted"], 12)
    return (
        f"both payments are saved: the payees have saved_minor {balances}, settled_minor is {list_account_values(network, 'settled_minor')}, "
        f"bond_minor is {list_account_values(network, 'bond_minor')}, and is_halted is {network.get_accounts()['is_halted']}"
    )
