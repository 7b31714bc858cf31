# A settled payment was in no statement

**Found by** a model that checked clients' requests against the promises.

**How it showed.** A member was down during a settlement, which a restore of the ledger then lost. Its payment was `settled` without `statement` and
`settled_at`, and no statement had it until the next settlement.

**Cause.** The member skips the number of a lost settlement, and then took the settled sequence numbers from the ledger's view.

**Fix.** While the latest number is skipped, those come from the latest statement.

**Cost.** Such a payment stays `saved` for one more challenge window, although `settled_minor` has it.

**Tests.** The scenario `known/settled_payment_lacks_statement`.
