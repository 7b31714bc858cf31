# A rejected fraud proof hid every later one

**Found by** a model that tested the contract as a dishonest member.

**How it showed.** A double spender replaced its key, and during that block submitted a proof against itself with the old key. The next block
rejected it. The ledger then answered every real proof with the id of that one, until it restarted.

**Cause.** The mempool keeps one proof per offender, and assumed that it would execute. It admits against the previous block while the next one executes.

**Fix.** After each block, the lane checks its queued proofs against the new state, drops those that fail, and derives its index from the rest. Proofs
are the first transactions of a block, so none can fail any more. A proof whose sender has been frozen since executes without a reward.

The same mistake was in two more places. A node kept one double spend per payer, so one that was about to expire displaced a later generation's.
And the ledger answered an expired proof as redundant, so `kupari challenge` printed that its offender was slashed. It is now refused.

**Cost.** A block that changes the roster verifies the queued proofs again.

**Tests.** `contract/double_spender_is_never_slashed`, `proof_that_was_admitted_during_a_freeze_hides_no_other`.
