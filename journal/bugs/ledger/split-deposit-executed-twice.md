# A deposit that a discarded fork had split was executed twice

**Found by** a model that tested the latest fixes of the ledger.

**How it showed.** A fork split a deposit of 5000.00, and the winning chain had it whole. After the second restore, 10000.00 had left the wallet.

**Cause.** A regression of [the split](smaller-deposit-strands-payment.md). Only the parts on the winning chain were recognized. The fork's part had an unused id, and its remainder got a derived one.

**Fix.** Each chain's parts are summed, including those below the fork. If the totals under an id or its derived id agree, the fork's remainder and parts are skipped.

**Cost.** A few more hashes for each discarded deposit.

**Tests.** `deposit_that_a_discarded_fork_has_split_is_executed_once`, and the scenario `known/split_deposit_executed_twice`.
