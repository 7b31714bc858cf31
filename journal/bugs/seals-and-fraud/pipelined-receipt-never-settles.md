# A saved payment never settles if its receipt has a descendant's certificate

**Found by** a model that tested the contract and the endorsement rules.

**How it showed.** A payer showed the certificate of its second batch only to the payee, in the receipt of the first. The receipt verified and its import was accepted, but the amount reached no balance.

**Cause.** The payee broadcast the receipt's own header. Its endorsers applied only that lock, which the cut refused, because a head needs a certificate of its own.

**Fix.** Both the payee and the receivers take the last descendant as the certified header, and the locks below it are applied with it. So either side's upgrade is enough.
The payee broadcasts the certificate of every unapplied receipt in turn, so that one which cannot be applied holds up no earlier one.

**Cost.** Up to one broadcast per unapplied batch instead of per payer, within the same limit of ten per second.

**Tests.** `contract/pipelined_receipt_never_settles`, `certificate_of_a_descendant_applies_the_locks_up_to_that_descendant` and `certificate_of_every_unapplied_receipt_is_broadcast_with_its_own_header`.
