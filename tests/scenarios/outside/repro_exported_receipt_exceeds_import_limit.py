"""The payee can import a receipt that the payer exported.

33,000 payments to one payee, each with 160 bytes of id, reference and invoice, become due at one instant and
fill a batch. With --control, there are 3,000.
"""

import pathlib
import sys
import time

sys.dont_write_bytecode = True
from support.outside import *

PAYMENT_COUNT = 3_000 if IS_CONTROL else 33_000


def reproduce_fault():
    with Cluster(options=["--block-interval", "1s"]) as cluster:
        payer, payee, due_time = cluster.members[0][0], cluster.members[1][0], time.time() + 15
        rows = [
            {
                "id": f"{index:036}",
                "payee": "member-1",
                "amount_minor": str(100_000 + index),
                "invoice": f"INV-{index:08}",
                "reference": f"Freight for shipment {index} ".ljust(112, "."),
                "process_after": format_time(due_time),
            }
            for index in range(PAYMENT_COUNT)
        ]
        for start in range(0, PAYMENT_COUNT, 3_000):
            require_value(
                payer.call_api("POST", "/v1/payments/bulk", rows[start : start + 3_000], timeout=30).status == 200,
                "the rows are accepted",
            )
        require_value(time.time() < due_time, "every row is queued before it is due")
        require_value(
            wait_until(lambda: payer.get_payment_status(rows[-1]["id"]) in ("saved", "settled"), 60),
            "the payments are saved",
        )
        sequence = payer.call_api("GET", f"/v1/payments/{rows[0]['id']}").body["sequence"]
        export = run_client(payer, "receipt", "export", "--payer", "member-0", "--sequence", str(sequence))
        require_value(export.returncode == 0, f"the receipt is exported: {export.stderr}")
        path = pathlib.Path(cluster.root_directory, "receipt.json")
        path.write_text(export.stdout)
        result = run_client(payee, "receipt", "import", path)
        if result.returncode != 0:
            return f"the import of an exported receipt of {len(export.stdout)} bytes fails: {result.stderr.strip()}"


report_verdict(reproduce_fault)
