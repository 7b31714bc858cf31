# Deposits returned under a new event id after a rollback

**Found by** a model that reproduced the known issues.

**Symptom.** A member reported a deposit of 1,000, and was restored from an earlier backup after a deposit of 20. The feed then had one event of 1,020, so a
client that skips known ids credited 2,020.

**Cause.** An event was the difference between the two ledger blocks that the member happened to observe.

**Fix.** The member splits that difference by the view's `recent_transfers`, into one event per deposit with the height of the deposit's block.

**Still open.** The view lists the network's latest 1,024 transfers. Older deposits that the member has not reported become one sum, and so do several releases or
rewards, which the view does not list. Sums that an earlier release reported return as single deposits. The documented counting covers all of these.

**Cost.** More events if a member makes several deposits between two observed blocks.

**Tests.** `deposit_events_do_not_depend_on_the_observed_blocks`, and the scenario `reread_feed_credits_twice`. `old_deposits_credited_twice` is an expected failure.
