# A frozen key spent the balance through the seal of its freeze

**Found by** a model that played a dishonest member on real processes.

**How it showed.** After `kupari member freeze` had succeeded, one member signed the victim's next batch with the stolen key and submitted it as a lock. The seal executed it, although nobody had endorsed it.
By reading, two such batches would have put the whole balance into a reserve that never returns.

**Cause.** A seal took a candidate from any one sender on the payer's signature alone, because one honest endorser may be the only reporter that holds a certified batch.

**Fix.** [Reports name their locks](../../../internals/seals.md#frozen-keys) in the seal of a frozen key, and a batch that a quorum has not locked is dropped. It needs format version 9.

| Option | Why not |
|---|---|
| Execute only what f + 1 members submit | A quorum of reports has only one honest endorser of a certified batch for certain, so a saved payment could be lost. |
| Let the holder of such a batch withhold its report, with no other rule | Safe, but a dishonest payer that splits its locks and freezes its own key would stall every handover for a closing window. |
| Reserve the outflow of uncertified batches | The thief would then destroy the balance instead of taking it. |
| Take every batch once the seal has stalled | Silent accomplices can cause that stall whenever the victim has a pending batch. |

No rule without a timeout exists. One claim among a quorum of reports may be a thief's, or an honest endorser's whose f fellow endorsers are slow, or that of an honest member beside f silent ones.
The first must be dropped, the second executed, and the third never gets another report. The timeout here protects only against the theft: no saved payment depends on it.

**Cost.** A new transaction, and a second chain of batches in the ledger's state during such a seal. A freeze with locks takes one or two more blocks, and 16 more if silent members leave a lock undecided.
A pending batch that too few members have locked is now paid after the seal instead of by it.

**Tests.** `peers/frozen_key_spends_balance_through_seal`, `tests/rules/frozen_seals.rs` of the contract, and the model `claims.rs`.
