# A settled payment stays pending while its payer has no quorum

**Found by** a model that tested the rule for a [second copy](../../decisions/second-copy-before-saved.md), which causes it.

**How it showed.** A payer lost its quorum between a certificate and the copies, and then settled through the ledger. The payment stayed `pending`, the statement's export got 503, and `saved_minor` was too high, until members returned.

**Cause.** Only a copy moves a certified batch to the history.

**Fixed in part.** The balance now counts such a payment as spent once the ledger has accepted it, and has it in `unreported_minor`. The wrong `saved_minor` had made `survivor_defeats_a_stale_checkpoint_a_forged_one_and_an_early_close` fail now and then.

**Not fixed.** Saving what a settlement covers would report an id as saved that no other member has, which is the loss that the rule removes. The statement should instead count certified batches. The rule stays, because the older bug lost ids for good, and this one ends with the outage.

**Tests.** The scenario `core/settled_payment_stays_pending`, an expected failure.
