# After a staged upgrade, members refused a payer's batch in flight

**Found by** a model that tested the receipts' fixes.

**How it showed.** A payer that upgraded after the others could not pay while one member was down.

**Cause.** A member ended the old remittance layout at the first header that it locked after the upgrade. That was the predecessor of the batch in
flight, whose certificate the endorsers had not stored.

**Fix.** If that first header has the old layout, its successor may have it too.

**Cost.** A dishonest payer can get two batches in the old layout certified after the upgrade, instead of one. If the first header is a skip, the
member still refuses its successor, because a new network starts that way.

**Tests.** The scenario `known/layout_limit_blocks_upgraded_payer`.
