# A deposit that two discarded forks had under different ids was executed twice

**Found by** a model that read the code. It was reproduced on the contract, not with separate processes.

**How it showed.** One fork had kept another's deposit of 70 under a derived id. A third chain that discarded both moved 140 from the wallet.

**Cause.** The third chain had the deposit under its original id, and took the derived id for another deposit.

**Fix.** A fork's deposit is skipped if its id is derived from a deposit of this chain whose id that fork has used with another amount.

**Cost.** None.

**Tests.** `deposit_is_executed_once_although_two_discarded_forks_have_it_under_different_ids`.
