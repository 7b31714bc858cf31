# A small deposit kept a discarded deposit, and the payment that spent it, from settling

**Found by** a model that tested the ledger's restore.

**How it showed.** A restore missed a deposit of a whole wallet, which a saved payment had spent. Before the block was presented, the payer deposited 0.01 with a new id. The payment never settled.

**Cause.** A pending deposit was executed whole or not at all.

**Fix.** Only deposits take from a wallet, so what is left in it brings `deposited` up to the fork's value. The ledger splits the deposit: the funded part gets a derived id, and the remainder keeps the original one.
A repeat with the original amount is recognized by the sum of the parts, which needs no new state and so survives another restore.

A member can compute derived ids, and could use one before the fork to make a deposit seem executed. So the ledger also compares the totals, if the fork's view lists all of its transfers.

**Cost.** One deposit can have several events.

**What remains.** A payer can also deposit its wallet and pay it to an accomplice. While a lost block may have ended its seal, it cannot: the repeat needs every member's report. But if the only member that saw
that block stays offline for the whole closing window, the repeat ends without it. No fix can exist: the ledger cannot tell that from a member that is gone for good, and one member must be able to close alone.

**Tests.** `discarded_deposit_is_executed_as_far_as_its_wallet_funds_it`, `discarded_redeposit_funds_its_payment_although_*`, `derived_id_that_was_used_before_the_fork_voids_no_discarded_deposit`, and the scenarios
`known/smaller_deposit_strands_saved_payment` and `known/deposit_id_reuse_voids_saved_payment --spend-wallet`. With `--late-payee`, the latter is an expected failure.
