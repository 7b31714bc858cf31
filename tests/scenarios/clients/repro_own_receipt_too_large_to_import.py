"""The payee must be able to import a valid receipt that the payer's node exported.

Trigger: a scheduled run of 33,000 rows to one payee, each with 161 bytes of id and texts, becomes due
at once and fills one batch. With --control, the run has 20,000 rows.
"""

import sys
import time

sys.dont_write_bytecode = True
from support.clients import *

ROW_COUNT = 20_000 if IS_CONTROL else 33_000


def format_row(index):
    reference = f"Freight charges for shipment {index:08} from Oulu terminal to Hamburg Waltershof incl. fuel surcharge and road tolls"
    return f"2027-01-OULU-{index:08},member-1,1.00,{reference},INV-2027-{index:08},S-{index:09},2\n"


def reproduce_bug():
    with Cluster(options=FAST_BLOCKS + ("--replicas", "1")) as cluster:
        path = write_file(
            cluster,
            "run.csv",
            "id,payee,amount,reference,invoice,shipment,leg\n" + "".join(map(format_row, range(ROW_COUNT))),
        )
        result = run_command(
            cluster, 0, "pay", "--file", path, "--yes", "--wait", "0s", "--process-after", format_time(time.time() + 15)
        )
        require_value(f"{ROW_COUNT} scheduled" in result.stdout, f"every row is scheduled: {result.stdout}")
        get_payment = lambda: call_member(cluster, 0, "GET", "/v1/payments/2027-01-OULU-00000005").body
        require_value(wait_until(lambda: get_payment()["status"] == "saved", 60, 0.5), "the payment is saved")
        exported = run_command(
            cluster, 0, "receipt", "export", "--payer", "member-0", "--sequence", get_payment()["sequence"]
        )
        receipt_path = write_file(cluster, "receipt.json", exported.stdout)
        verified = cluster.run_command(
            "receipt", "verify", str(receipt_path), "--genesis", f"{cluster.root_directory}/net/genesis.json"
        )
        require_value(verified.returncode == 0, "the receipt is valid")
        imported = run_command(cluster, 1, "receipt", "import", receipt_path)
        print(f"the receipt has {len(exported.stdout)} bytes; import exits with {imported.returncode}")
        if imported.returncode != 0:
            return f"the payee refuses a valid receipt: {imported.stderr.strip()}"


run_reproduction(reproduce_bug)
