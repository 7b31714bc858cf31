# fixed:
# fixed: --token
"""An id whose cancellation was answered is never paid, even if the member then loses its disks (docs/api.md, "Cancelling").

m0 cancels an id while m3 restarts, so m1 and m2 store the cancellation. m0 then loses its disk. Before it returns, two firms join,
and m1 and m2 leave and stop their nodes. A late submission of the id then reaches m0. With --control, m1 and m2 do not leave.
With --token, m0 also revokes a token, returns from a backup that precedes the revocation, and the verdict is about that token.
"""

from support.founded_network import *

IS_TOKEN = "--token" in sys.argv


def reproduce_bug():
    with Network(closing_window="120s") as network:
        payer, first_leaver, second_leaver, payee = [network[index] for index in range(4)]
        payer.require_payment("earlier", "m3", 5)
        require_value(wait_until(lambda: "earlier" in payee.list_received_ids(), 10), "m3 receives the first payment")
        status, token = payer.nodes[0].call_api("POST", "/v1/tokens", {"name": "clerk", "permissions": ["read", "pay"]})
        require_value(status == 201, f"the token is created, got {token}")
        backup_directory = network.create_backup(payer.nodes[0])
        payee.stop()
        if IS_TOKEN:
            require_value(
                payer.nodes[0].call_api("DELETE", "/v1/tokens/clerk")[0] in (200, 204), "the token is revoked"
            )
        require_value(
            payer.nodes[0].submit_payment("invoice-1", "m3", 77, wait=0, hold=True)[0] == 202, "the hold is queued"
        )
        status, body = payer.nodes[0].cancel_payment("invoice-1")
        require_value((status, body.get("status")) == (200, "cancelled"), f"invoice-1 is cancelled, got {body}")
        status, body = payer.nodes[0].cancel_payment("invoice-2")
        require_value(status == 404, f"the cancellation of the unknown id invoice-2 gets 404, got {body}")
        payer.wipe()
        payee.start()
        payee.require_ready()
        for name in ("n4", "n5"):
            firm = network.admit_firm(name, [it for it in network.firms.values() if it is not payer][:4])
            firm.start()
            require_value(network.wait_for_committee(network.firms, payee), f"{name} enters the committee")
        if not IS_CONTROL:
            for leaver in (first_leaver, second_leaver):
                leaver.require_owner_command("leave", "--yes")
            require_value(
                network.wait_for_committee(["m0", "m3", "n4", "n5"], payee), "m1 and m2 are out of the committee"
            )
            first_leaver.stop()
            second_leaver.stop()
        if IS_TOKEN:
            require_value(
                network.restore_node(payer.nodes[0], backup_directory).returncode == 0, "the backup is restored"
            )
        payer.start()
        payer.wait_until_ready(30)
        require_value(payer.nodes[0].get_status(), "m0 runs")
        if IS_TOKEN:
            payer.token = token["token"]
            status, body = payer.nodes[0].submit_payment("by-revoked-token", "m3", 9)
            print_log("payment with the revoked token:", status, body.get("status"))
            return "a token whose revocation was answered pays after the restore" if status in (201, 202) else None
        print_log("late submission of invoice-2:", payer.nodes[0].submit_payment("invoice-2", "m3", 77))
        print_log(
            "late submission of invoice-1:", payer.nodes[0].submit_payment("invoice-1", "m3", 77, wait=0, hold=True)
        )
        if wait_until(lambda: "invoice-2" in payee.list_received_ids(), 8):
            return "m3 received invoice-2, although its cancellation was answered with 404 before the submission"


run_reproduction(reproduce_bug)
