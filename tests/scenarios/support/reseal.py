"""The setup of the scenarios in which a restored ledger repeats the seal of a closed account."""

import subprocess

from support.byzantine_script import request_seal
from support.prelude import *

AMOUNT = 5_000


def refuse_locked_payment(cluster: Cluster, proxy: Proxy, payee_proxy: Proxy, payer_proxy: Proxy) -> None:
    """Closes member 3 with a seal that omits a payment that member 2 has locked. Only `payer_proxy` forwards afterwards."""
    *others, payer = cluster.nodes
    submit_saved_payment(others[0], "inflow", "member-3", AMOUNT)
    require_value(wait_for_settlement([payer], lambda: get_ledger_state(cluster)["checkpoint_height"]), "accepted")
    request_seal(others[0].config_file)
    # No checkpoint follows this stored cut, so the payer's node does not replace it after the next seal.
    require_value(
        wait_until(lambda: get_member_status(others[0]).get("next_sequence", 0) > 8_000_000, 20), "the seal ends"
    )
    require_value(wait_until(pathlib.Path(payer.data_directory, "ledger-cut").exists, 20), "the cut is stored")
    cluster.partition_members([0, 1], [2, 3])
    require_value(
        wait_until(lambda: get_member_status(payer).get("connected_member_count") == 2, 20), "the links close"
    )
    payer.submit_payment("refused", "member-2", AMOUNT, wait=1)
    require_value(wait_until(lambda: payer.get_payment_status("refused") == "pending", 10), "it is pending")
    payee_proxy.mode = payer_proxy.mode = "close"
    close_account(cluster, 3)
    cluster.partition_members([0, 1], [2], [3])
    height = get_ledger_state(cluster)["height"]
    require_value(
        wait_until(lambda: others[0].get_node_status().get("ledger_height", 0) >= height, 20), "0 sees the closing"
    )
    proxy.mode = "close"
    require_value(wait_until(lambda: cluster.get_account(3)["status"] == "closed", 40), "the seal times out")
    payer_proxy.mode = "forward"
    require_value(wait_until(lambda: payer.get_payment_status("refused") == "refused", 20), "it is refused")
