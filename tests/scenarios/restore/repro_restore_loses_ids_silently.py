# fixed:
# open: --forgotten-id
"""Without --forget-ids, `kupari ledger restore` fails or keeps every id that the ledger knew.

The ledger is backed up after 100 credits, and loses its disk after 1,100. The backup is not at hand, so it is restored with
--forget-ids, which forgets credits 0 to 75. After 50 more credits, it is restored from the backup without that option.
Credits 100 to 125 are in neither the backup nor the latest 1,024. With --control, the first restore is left out.
With --forgotten-id, credit 0 is repeated after the first restore, and must not move funds again.
"""

from support.restore import *


def reproduce_bug():
    with Network(replica_count=1, block_interval="100ms") as network:
        credit_ids = [f"wire-{index}" for index in range(1_150)]
        submit_credits(network, credit_ids[:100])
        backup_directory = network.back_up_ledger()
        submit_credits(network, credit_ids[100:126])
        submit_credits(network, credit_ids[126:1_100])
        network.wait_for_blocks(3)
        if not IS_CONTROL:
            network.ledger.replace_both_copies()
            network.require_restore("--forget-ids")
            network.ledger.start()
        if "--forgotten-id" in sys.argv:
            submit_credits(network, credit_ids[:1])
            wallet = list_account_values(network, "wallet_minor")[1]
            return None if wallet == 1_100 else f"1100 credits of 1 and a repeat have made wallet_minor {wallet}"
        submit_credits(network, credit_ids[1_100:] + credit_ids[100:126])
        require_value(
            list_account_values(network, "wallet_minor")[1] == 1_150,
            "the ledger knows credits 100 to 125 before the last restore",
        )
        network.wait_for_blocks(40)
        network.ledger.replace_both_copies(backup_directory)
        result = require_value(network.restore_ledger(), "the last restore ends")
        print(
            f"last restore: exit code {result.returncode}: {result.stdout.strip() or result.stderr.strip().splitlines()[-1]}"
        )
        if result.returncode != 0:
            require_value("--forget-ids" in result.stderr, "the error names --forget-ids")
            return None
        network.ledger.start()
        submit_credits(network, credit_ids[100:126])
        wallet = list_account_values(network, "wallet_minor")[1]
        if wallet != 1_150:
            return (
                f"the restore succeeded without --forget-ids, and {wallet - 1_150} repeated credits moved funds again"
            )


run_reproduction(reproduce_bug)
