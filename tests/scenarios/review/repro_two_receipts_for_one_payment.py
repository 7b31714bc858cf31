# fixed:
# fixed: --sorted
"""Every field of a valid receipt is proven, so a receipt of the same payment with another id or invoice is invalid.

The dishonest member pays member-0 once. Its remittance tree has two leaves for that payee, for the invoices 88 and 99. The payee gets the
first. Both receipts are then checked by `kupari receipt verify` and POST /v1/receipts.
With --control, the tree has one leaf, and the second receipt is the first with the texts of invoice 99.
With --sorted, the header names the remittance layout of earlier releases, which no member may endorse even with genesis version 1.
"""

import json
import os
import sys

sys.dont_write_bytecode = True
from support.dishonest_member import (
    IS_CONTROL,
    DishonestCluster,
    print_log,
    require_value,
    run_reproduction,
    wait_until,
)

REMITTANCES = [{"id": f"INV-{number}", "reference": f"Invoice {number}", "invoice": str(number)} for number in (88, 99)]


def verify_receipt(cluster, receipt):
    """Returns whether `kupari receipt verify` accepts `receipt`."""
    path = os.path.join(cluster.root_directory, "receipt.json")
    with open(path, "w") as receipt_file:
        json.dump(receipt, receipt_file)
    result = cluster.run_command(
        "receipt", "verify", path, "--genesis", os.path.join(cluster.root_directory, "net", "genesis.json")
    )
    print_log((result.stdout + result.stderr).splitlines()[0])
    return result.returncode == 0


def list_payments(node):
    return [
        (event["type"], event["data"].get("invoice"))
        for event in node.read_feed() or []
        if event["type"].startswith("payment.")
    ]


def reproduce_fault():
    with DishonestCluster(4, ["--block-interval", "1s"], has_legacy_genesis="--sorted" in sys.argv) as cluster:
        payee, groups = cluster.members[0][0], [[remittance] for remittance in REMITTANCES[: 1 if IS_CONTROL else 2]]
        skip, fields = (
            cluster.append_batch(0, is_legacy=True),
            {"payments": [[0, 125_050]], "remittance_groups": groups},
        )
        if "--sorted" in sys.argv:
            position = cluster.send_command("sign_batch", batch=skip, has_sorted_layout=True, **fields)
            if cluster.send_command("count_endorsements", batch=position, recipients=cluster.honest_members) > 0:
                return "an honest member has endorsed a new batch whose receipts are not unique"
        payment = cluster.append_batch(skip, **fields)
        cluster.send_command("send_remittances", batch=payment, group_index=0)
        wait_until(lambda: list_payments(payee), 10)
        receipts = [
            cluster.send_command("export_receipt", batch=payment, group_index=index) for index in range(len(groups))
        ]
        if IS_CONTROL:
            receipts.append({**receipts[0], "id": "INV-99", "reference": "Invoice 99", "details": {"invoice": "99"}})
        validities = [verify_receipt(cluster, receipt) for receipt in receipts]
        statuses = [payee.call_api("POST", "/v1/receipts", receipt, 10).status for receipt in receipts]
        print_log("POST /v1/receipts:", statuses, "feed:", list_payments(payee))
        require_value(validities[0] and statuses[0] == 202, "the genuine receipt is valid")
        if all(validities) or statuses == [202, 202]:
            return (
                f"one payment of 1250.50 (sequence {receipts[0]['sequence']}) has receipts for the invoices 88 and 99; "
                f"`kupari receipt verify` accepts them: {validities}, and the payee's node answers {statuses}"
            )


run_reproduction(reproduce_fault)
