# After a restore of the ledger, a receipt named a wrong settlement

**Found by** a model that ran an exchange from the manual alone.

**How it showed.** A payment was in statement 2 of both parties, and a valid receipt proved statement 4.

**Cause.** The ledger skipped the lost settlements, and signed the next one as the payment's first.

**Fix.** The ledger signs such a head with `first_sequence` 0, which no other has. The receipt then has `follows_gap`, and the command prints "by". `settled=true` gets 404 if the member's own statement of the payment is an earlier one.
Refusing every such head was rejected: payments from the outage really settle in it, and an ancestor path needs it.

**Cost.** Release 0.8.0 cannot parse a receipt with the new field.

**Test.** `user/receipt_proves_wrong_settlement_after_ledger_restore`.
