# A seal omitted a lock that spent a pending deposit

**Found by** a model that read the code. It was reproduced on the contract, not with separate processes.

**How it showed.** A discarded fork had a withdrawal and its redeposit. The payer closed while the online endorsers had the batch that spent it only as a lock. The seal omitted that batch, and released its funds to the payer.

**Cause.** Only a head could make the ledger execute a pending deposit early. So the lock was unfunded for the ledger and for the members, which reported without it.

**Fix.** While a seal is under way, each block executes those pending deposits of its payer whose withdrawals are accepted and had matured in the fork. A member reports only on a view with its head, and that view now has the deposit.

**Cost.** Such a withdrawal gets no second challenge window, as with a head that spends it.

**Tests.** `seal_executes_a_lock_that_spends_a_pending_deposit`.
