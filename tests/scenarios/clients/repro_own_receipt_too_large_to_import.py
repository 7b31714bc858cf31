"""The payee must be able to import a valid receipt that the payer's node exported.

Trigger: a queued run of 33,000 rows to one payee, each with 161 bytes of id and texts, becomes funded
at once and fills one batch. With --control, the run has 20,000 rows.
"""

import http.client
import sys

sys.dont_write_bytecode = True
from support.clients import *
from support.steps import submit_saved_payment

ROW_COUNT = 20_000 if IS_CONTROL else 33_000
DEPOSIT = 100 * ROW_COUNT
# The size of such a receipt with header format 2, where it has the texts of every row.
LEGACY_RECEIPT_BYTES = 8_600_000


def format_row(index):
    reference = f"Freight charges for shipment {index:08} from Oulu terminal to Hamburg Waltershof incl. fuel surcharge and road tolls"
    return f"2027-01-OULU-{index:08},member-1,1.00,{reference},INV-2027-{index:08},S-{index:09},2\n"


def reproduce_bug():
    with Cluster(options=FAST_BLOCKS + ("--replicas", "1", "--deposit", str(DEPOSIT))) as cluster:
        submit_saved_payment(cluster.members[0][0], "all-funds", "member-2", DEPOSIT)
        path = write_file(
            cluster,
            "run.csv",
            "id,payee,amount,reference,invoice,shipment,leg\n" + "".join(map(format_row, range(ROW_COUNT))),
        )
        result = run_command(cluster, 0, "pay", "--file", path, "--yes", "--wait", "0s")
        require_value(f"{ROW_COUNT} unfinished" in result.stdout, f"every row is queued: {result.stdout}")
        submit_saved_payment(cluster.members[2][0], "all-funds", "member-0", DEPOSIT)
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
        payee = cluster.members[1][0]
        connection = http.client.HTTPConnection("127.0.0.1", payee.port, timeout=60)
        headers = {"Authorization": "Bearer " + payee.token, "Content-Type": "application/json"}
        connection.request("POST", "/v1/receipts", exported.stdout.ljust(LEGACY_RECEIPT_BYTES), headers)
        status = connection.getresponse().status
        if status == 413:
            return f"the payee refuses a receipt of {LEGACY_RECEIPT_BYTES} bytes"
        require_value(status < 300, f"the padded receipt is imported, got {status}")


run_reproduction(reproduce_bug)
