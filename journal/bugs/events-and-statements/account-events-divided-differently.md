# Deposits returned under a new event id after a rollback

**Found by** a model that reproduced the known issues.

**Symptom.** A member reported a deposit of 1,000, and was restored from an earlier backup after a deposit of 20. The feed then had one event of 1,020, so a
client that skips known ids credited 2,020.

**Cause.** An event was the difference between the two ledger blocks that the member happened to observe.

**Fix.** The member splits that difference by the view's `recent_transfers`, into one event per deposit with the height of the deposit's block.

The view lists only the network's latest 1,024 transfers, so older deposits still became one sum. The member now notes the total that its history has
reached, and fetches the next deposits from the ledger's `GET /v1/deposits`. Until then they are in `unreported_minor`, and later deposits and statements wait.

**Still open.** [Releases and rewards](releases-debited-twice.md) become one sum if the ledger has lost their
settlements. Deposits whose ids `--forget-ids` dropped are one sum, and sums that an earlier release reported return as single
deposits. The documented counting covers all of these.

**Cost.** More events if a member makes several deposits between two observed blocks. The ledger keeps 32 bytes per deposit in memory. A member that is more
than 1,024 transfers behind reports no deposit while it cannot reach the ledger.

**Tests.** `deposit_events_do_not_depend_on_the_observed_blocks`, `unlisted_deposits_are_fetched_in_pages_before_any_statement`,
`forgotten_deposits_are_one_sum_between_the_known_ones`, and the scenarios `reread_feed_credits_twice` and `old_deposits_credited_twice`.
`releases_debited_twice --lost-settlements` is an expected failure.

**Expected failures.** `known_payment_keeps_its_event_after_both_parties_lose_their_disks` shows the same for a payment, which returns as a range.
