# A restore renews a daily limit if another token repeats the payment

**Found by** a model that tested the API.

**Symptom.** A token with a daily limit of 100.00 paid 200.00 within a minute.

**Cause.** A recovered payment counted toward no token if it replaced a queued one, on the assumption that its acceptance had counted it. That holds only for the token that submitted the repeat.

**Fix.** It counts toward every other restored token, unless the queued payment precedes the rollback and so names the real submitter. The history does not depend on this count.

**It returned once.** The record `Recover`, which keeps a retry's `accepted_at`, replaced `Deliver` for exactly these payments, and the count did not know it. CI caught that. Both records now count.
A retry in another Unicode spelling then counted twice toward its own token, because the record names it by its queue index. Those retries are now discounted too.

**Tests.** `controls/restore_renews_daily_limit` and `controls/respelled_retry_counts_twice`.
