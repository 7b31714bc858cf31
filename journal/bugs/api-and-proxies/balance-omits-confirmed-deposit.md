# The balance omits a confirmed deposit

**Found by** a model that tested the API.

**Symptom.** A deposit got 201, and the next balance on the same node usually lacked it.

**Cause.** The node answered from the ledger's result, before its member had committed that block.

**Fix.** It answers 201 only once the balance's `ledger_height` has reached the block, and 202 if that takes longer than both `wait` and 3 s.

**Cost.** The answer takes one commit longer. It also waits while the member fetches the statement of an earlier settlement.

**Tests.** `controls/repro_balance_omits_confirmed_deposit.py`.
