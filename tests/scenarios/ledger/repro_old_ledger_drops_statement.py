"""Nodes never act on a ledger that lost a block, so no statement is missing once the latest directory is put back.

The ledger is killed between publishing a settlement and serving it. It is started once on an empty directory, as with
an unmounted volume, exits, and gets its directory back. Member 1's leader is the first node to reach it.
With --control, it is never started on the empty directory.
"""

from support import ledger_network
from support.ledger_network import *


class SettlementBlockingProxy(TcpProxy):
    """While `is_armed`, drops requests for settlements, which widens the interval in which the ledger must be killed."""

    is_armed, has_dropped_request = False, False

    def should_forward(self, data):
        is_dropped = self.is_armed and data.startswith(b"GET /v1/settlements")
        SettlementBlockingProxy.has_dropped_request |= is_dropped
        return not is_dropped


def reproduce_fault():
    ledger_network.TcpProxy = SettlementBlockingProxy
    with Network(scheme="http") as network:
        ledger, payer = network.ledger, network.members[0][0]
        leader = require_value(network.find_leader(1), "member 1 has a leader")
        for number in range(1, 11):
            submit_saved_payment(payer, f"payment-{number}", 1, 100)
            SettlementBlockingProxy.is_armed, SettlementBlockingProxy.has_dropped_request = True, False
            payer.call_api("POST", "/v1/settlements")
            require_value(
                wait_until(lambda: SettlementBlockingProxy.has_dropped_request, 20), "a member requests the settlement"
            )
            ledger.kill()
            SettlementBlockingProxy.is_armed = False
            for node in network.nodes:
                node.ledger_proxy.set_connected(node is leader)
            time.sleep(4 + number / 10)
            if not IS_CONTROL:
                os.rename(ledger.data_directory, ledger.data_directory + "-latest")
                ledger.start()
                require_value(wait_until(lambda: has_exited(ledger), 15), "the empty ledger exits")
                ledger.replace_disk()
                os.rename(ledger.data_directory + "-latest", ledger.data_directory)
            network.set_ledger_link(range(4), True)
            ledger.start()
            network.wait_for_blocks(8)
            path = f"/v1/statements/{number}"
            if not wait_until(lambda: leader.call_api("GET", path, timeout=10).status == 200, 20, 0.5):
                balance = leader.call_api("GET", "/v1/balance").body
                return (
                    f"20 s after the directory was put back, {path} gives {leader.call_api('GET', path, timeout=10).status} on member 1 "
                    f"(settled_minor {balance.get('settled_minor')}) and {payer.call_api('GET', path).status} on member 0"
                )


run_reproduction(reproduce_fault)
