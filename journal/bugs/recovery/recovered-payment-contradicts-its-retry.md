# A recovered payment contradicted its retry

**Found by** a model that checked a record of clients' requests.

**How it showed.** After a loss of disks, a retry's `accepted_at` changed when the payee's receipt replaced it. A retry in another Unicode spelling was refused instead, and the two spellings then had two statuses for good.

**Cause.** A recovered entry had only the time of the recovery. Only equal bytes counted as a retry, and a spelling with a payment of its own was never resolved to another.

**Fix.** In format version 9 the entry keeps the retry's time, and a retry in any spelling is replaced. In any version, a spelling whose payment has failed resolves to the spelling that was recovered. The record checker no longer exempts a changed `accepted_at`.

**Tests.** `record/recovered_retry_changes_accepted_at`, `record/recovered_id_has_two_statuses`.
