# A repeated seal paid a payment that was refused as `account_closed`

**Found by** a model that read the seal's code, and by one that tested seals.

**How it showed.** A closing seal omitted a pending batch, and the payer refused its payment. After a restore of the ledger, the payee submitted its lock to the repeated seal, which executed it.

**Cause.** A repeated seal took every funded candidate, and unsettled inflow funds a closed account. The lost seal's header would have excluded the batch, but nodes store no new cut after a seal that
follows no new checkpoint, and a quorum ended the repeat before the payer had reconnected.

**Fix.** If the restored block shows that a closed account's seal has ended, its repeat executes no candidate above that block's `accepted_outflow`. Such candidates are still listed, because a member reports only
once the ledger has its locks.

**Cost.** None.

**What remains.** If the seal ended in a lost block, only the payer's report or the closing window ends the repeat. See [that limit](smaller-deposit-strands-payment.md).

**Tests.** `repeated_seal_of_a_closed_account_omits_the_batch_that_its_last_seal_omitted`, and the scenario `known/reseal_executes_refused_payment`, which with `--lost-block` is an expected failure.
