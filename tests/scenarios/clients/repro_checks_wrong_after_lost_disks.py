"""After a loss of all disks, /v1/payment-checks must agree with what was paid, or answer 503.

Trigger: member-0 pays member-1 and member-2, and loses its disk while member-2 is down.
With --control, member-0 restarts with its disk.
"""

import sys

sys.dont_write_bytecode = True
from support.clients import *


def reproduce_bug():
    with Cluster(member_count=7, options=FAST_BLOCKS + ("--replicas", "1")).disable_receipt_backup() as cluster:
        payer, offline_payee = cluster.members[0][0], cluster.members[2][0]
        recovered = {"id": "first", "payee": "member-1", "amount_minor": "1000", "metadata": {"cost_centre": "7"}}
        forgotten = {"id": "second", "payee": "member-2", "amount_minor": "2000", "invoice": "INV-2"}
        for body in (recovered, forgotten):
            require_value(
                call_member(cluster, 0, "POST", "/v1/payments?wait=15s", body).status == 201, "the payment is saved"
            )
        count_received = lambda: sum(
            event["data"].get("invoice") == "INV-2" for event in offline_payee.read_feed() or []
        )
        require_value(wait_until(count_received, 15), "member-2 has received the payment")
        offline_payee.kill()
        payer.kill() if IS_CONTROL else payer.replace_disk()
        payer.start()
        require_value(
            wait_until(lambda: payer.get_payment_status("first") == "saved", 60, 0.2), "member-0 knows the id `first`"
        )

        def check_payment(body):
            response = payer.call_api("POST", "/v1/payment-checks", [body], 20)
            return response.body["data"][0] if response.status == 200 else {"status": response.status}

        faults = []
        error_code = check_payment(recovered).get("error", {}).get("code")
        if error_code == "id_conflict" and call_member(cluster, 0, "POST", "/v1/payments", recovered).status == 201:
            faults.append("the check reports id_conflict for an unchanged payment that a submission replays")
        if check_payment(forgotten) == {}:
            faults.append(f"the check calls a paid id new, while its lookup gives {payer.get_payment_status('second')}")
        path = write_file(cluster, "run.csv", "id,payee,amount,invoice\nthird,member-2,20.00,INV-2\n")
        result = run_command(cluster, 0, "pay", "--file", path.name, "--yes", "--wait", "0s")
        print(f"run with the same invoice under a new id: exit code {result.returncode}, stderr {result.stderr!r}")
        offline_payee.start()
        if (
            result.returncode == 0
            and "warning" not in result.stderr
            and wait_until(lambda: count_received() == 2, 30, 0.5)
        ):
            faults.append("INV-2 was paid again without a warning or a confirmation")
        return "; ".join(faults)


run_reproduction(reproduce_bug)
