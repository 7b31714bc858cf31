# fixed:
# fixed: --current-genesis
"""An honest member must not endorse two different payments of one payer at one sequence number.

With genesis version 1, Byzantine member 3 opens its chain in the header format of release 0.1.0. Member 0 endorses a payment at sequence 1,
the others certify a skip that uses no sequence number, and member 0 is asked to endorse another payment at sequence 1.
With --control, the headers have the current format. With --current-genesis, no member may endorse even the first header.
"""

import sys

sys.dont_write_bytecode = True
from support.coalition import IS_CONTROL, ByzantineCluster, SetupError, require_value, run_reproduction

PAYER = 3


def reproduce_fault():
    has_legacy_genesis = "--current-genesis" not in sys.argv
    with ByzantineCluster(4, 1, ["--block-interval", "1s"], has_legacy_genesis) as cluster:

        def request_endorsements(parent, payments, endorsers, is_version_1=not IS_CONTROL):
            """Returns the handle of the new batch, or None unless all `endorsers` endorse it within 30 s."""
            batch = cluster.send_command(
                "sign_batch", payer=PAYER, batch=parent, payments=payments, is_version_1=is_version_1
            )
            try:
                cluster.send_command("certify_batch", batch=batch, recipients=endorsers)
            except SetupError as error:
                require_value("did not answer" in str(error), str(error))
                return None
            return batch

        if not has_legacy_genesis:
            skip = request_endorsements(None, [], [1])
            return None if skip is None else "member 1 endorsed the first skip"

        # A member endorses payments in the old format only as its first two locks of a payer.
        head = request_endorsements(None, [], [1, 2])
        require_value(head is not None, "members 1 and 2 endorse the first skip")
        cluster.send_command("send_certificate", batch=head, recipients=cluster.honest_members)
        skip = require_value(request_endorsements(head, [], [1, 2]), "members 1 and 2 endorse the skip")
        first_payment = require_value(
            request_endorsements(head, [[1, 100]], [0]), "member 0 endorses the first payment"
        )
        cluster.send_command("send_certificate", batch=skip, recipients=cluster.honest_members)
        second_payment = request_endorsements(skip, [[2, 200]], [0])
        if second_payment is None:
            return None
        sequences = [
            cluster.send_command("export_receipt", batch=batch, payee=payee)["sequence"]
            for batch, payee in ((first_payment, 1), (second_payment, 2))
        ]
        return f"member 0 endorsed 100 to member 1 and 200 to member 2, at the sequence numbers {sequences}"


run_reproduction(reproduce_fault)
