# A damaged settlement file left a payment `saved` for good

**Found by** a model that tested the [fix for lost settlements](../events-and-statements/settled-payment-lacks-statement.md).

**How it showed.** The ledger's file of the latest settlement was corrupt, and a member had not copied it. Its payment stayed `saved` while nobody paid.
After an upgrade from 0.1.0, a `settled` payment became `saved` again.

**Cause.** Such a payment waits for the next statement. A restored ledger settles again by itself, but one with a damaged file did not.

**Fix.** The ledger checks the files of its latest settlement at its start, and after each answer that lacks it. If one is lost and no window is under way, it
starts one for the accepted cut. Until then a member keeps the view of 0.1.0 as its settled one.

**Cost.** One more statement for every member, which is empty for those that had the lost one.

**A halted ledger** settled nothing, so there the payment stayed `saved`. Settling the accepted cut would pay out what the halt stops. The ledger now finds
the `.cut` file that equals the matured cut, and repeats that settlement under the next number, which moves no funds.

**Still open.** If a halted ledger loses that `.cut` file, it has no totals per pair. A second copy would not survive the loss of the disk, and calling the payment
`settled` would leave it without a statement. Neither was built.

**Tests.** The scenario `known/damaged_settlement_leaves_payment_saved`, also with `--upgrade` and `--halt`. With `--halt --lost-cuts` it is an expected failure.
