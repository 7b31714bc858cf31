# fixed:
# fixed: --legacy-genesis
"""A payment that a seal executes has a valid receipt for at most one invoice.

The dishonest member signs a batch in the remittance layout of earlier releases, with two leaves for member-0. No member would endorse it,
so it has its own chain sealed and submits the batch to the ledger. With --control, the batch has the indexed layout.
With --legacy-genesis, the genesis has version 1, as in an upgraded network.
"""

import json
import os
import sys

sys.dont_write_bytecode = True
from support.dishonest_member import IS_CONTROL, DishonestCluster, require_value, run_reproduction

GROUPS = [[{"id": f"INV-{number}", "invoice": str(number)}] for number in (88, 99)]


def reproduce_fault():
    with DishonestCluster(4, ["--block-interval", "2s"], has_legacy_genesis="--legacy-genesis" in sys.argv) as cluster:
        fields = {"payments": [[0, 125_050]], "remittance_groups": GROUPS, "has_sorted_layout": not IS_CONTROL}
        position = cluster.send_command("sign_batch", batch=cluster.append_batch(0, is_legacy=True), **fields)
        receipts = cluster.send_command("export_sealed_receipts", batch=position, peer=0)
        require_value(receipts or not IS_CONTROL, "the seal executes the batch")
        path, genesis = (os.path.join(cluster.root_directory, name) for name in ("receipt.json", "net/genesis.json"))
        valid_ids = []
        for receipt in receipts:
            with open(path, "w") as receipt_file:
                json.dump(receipt, receipt_file)
            if cluster.run_command("receipt", "verify", path, "--genesis", genesis).returncode == 0:
                valid_ids.append(receipt["id"])
        if len(valid_ids) > 1:
            return f"one payment that a seal executed has valid receipts for {valid_ids}"


run_reproduction(reproduce_fault)
