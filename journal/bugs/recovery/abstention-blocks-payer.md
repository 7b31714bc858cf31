# The status did not say which abstention stopped a member

**Found by** a model that tested the fixes of abstention.

**How it showed.** Three of seven members were restored one after another while a payer was offline, and none of them warned of that payer. On its return
it waited on `a quorum to certify the skip that follows a change of leader`. With four members, one that withheld its height report kept a restored member on
`the end of its abstention after a rollback`. Neither status named a cause.

**Fix.** Only the status changed. A member warns while it abstains on an offline payer. A payer without a quorum names the members that ask it to name
a block, because those abstain on it. An abstaining member names the ledger, or the members that have not confirmed its height.

## Why both waits stay

**The offline payer.** With n = 7 and q = 5, the three restored members and two Byzantine ones are a quorum. A certificate for a header above the payer's head may therefore
exist of which no honest member knows. Any of the three that endorses another header there can complete a second one, and any that reports on a seal can drop
that payment. Once the third restore has happened, nothing distinguishes this case from an honest payer's.

Each abstention would have to end before the next restore, without the payer. Asking q others for their locks is not enough, because a forgotten
share can be completed later. They would also have to promise, durably, to lock no further header of that payer that names an earlier block. That is a new endorsement rule, it
strands a batch that the payer signed before it went offline, and the safety model does not cover it. It was not built. A [requested handover](../../decisions/requested-handovers.md) later
provided that promise.

**The withheld report.** With four members, a head that names a lost block may have the signatures of the restored member, a Byzantine one and a single honest
one. If that honest member is slow and the ledger runs from an old copy, the restored member sees two confirmations and one silent member. It sees the same if a Byzantine member withholds its
report. Accepting two would restore [the double spend](../ledger/old-ledger-ends-abstention.md). It would not help either: that Byzantine member can
withhold its endorsements too, and no head that ends the abstention is certified without them.

**Tests.** `height_blocker_names_the_members_that_have_not_confirmed`, `abstainers_block_a_payer_while_the_other_members_are_no_quorum`, and
`restores_block_offline_payer --status`.

`review/withheld_height_prolongs_abstention` is the expected failure for the withheld report.
