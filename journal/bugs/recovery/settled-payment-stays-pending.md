# A settled payment stays pending while its payer has no quorum

**Found by** a model that tested the rule for a [second copy](../../decisions/second-copy-before-saved.md), which causes it.

**How it showed.** A payer lost its quorum between a certificate and the copies, and then settled through the ledger. The payment stayed `pending`, the statement's export got 503, and `saved_minor` was too high, until members returned.

**Cause.** Only a copy moves a certified batch to the history.

**Fix.** A settled batch needs only one holder, once every other reachable member has missed a timeout. That is as many copies as a payee's acknowledgement leaves.
If no member is connected, no second copy can exist. The payment then stays `pending`, but the statement has its amount as `undetailed`.
The balance counts such a payment as spent once the ledger has accepted it, and has it in `unreported_minor`.

Saving whatever a settlement covers was rejected. It would report an id as saved that no other member has, which is the loss that the rule removes.

**Cost.** Until its payee has fetched it, such an id has one copy instead of three. A payer that then loses its disks waits only 60 s for that holder.

**Tests.** The scenario `core/settled_payment_stays_pending`, also with `--alone`, and `settled_payment_is_reported_once_one_member_has_its_id`.
