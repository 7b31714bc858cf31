# A firm submitted its thief's batch to its own seal

**Found by** a model that tried to break [the seal of a frozen key](frozen-key-spends-through-seal.md) on real processes.

**How it showed.** The owner replaced its node key and restarted its node while the seal was open. One dishonest member answered the node's recovery with a lock that the old key had signed after the freeze. The seal paid the whole balance to that member.

**Cause.** A recovery adopts every reported batch of the member's own chain, and the seal took a submission of the payer without any claims.

**Fix.** While its key is frozen or replaced, a recovery adopts only batches that it has as pending. It still reports the rollback that another batch suggests. The seal treats the payer like any other sender, as its model always did.

**Cost.** A pending batch that only its payer holds is paid after the seal. A thief with an accomplice can still cause a [false rollback](../membership/replaced-key-fakes-rollback.md).

**Still open.** The thief wins if an honest member that the quorum needs reports late: `thief_spends_nothing_while_an_honest_member_reports_late`.

**Test.** `peers/victim_adopts_batch_of_replaced_key`, which its finder saw fail twice. It shows the two changes together, not each one.
