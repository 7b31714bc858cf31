# A dishonest payer voided a discarded deposit by reusing its id

**Found by** a model that tested the ledger's restore with a Byzantine member.

**How it showed.** A lost block had a deposit, and a seal that paid it to the only member that fetched that block. After the restore, the payer deposited 0.01 with the same id.
When the payee presented the block, the deposit was dropped, and the saved payment never settled.

**Cause.** A pending deposit was dropped on any error but a lack of funds.

**Fix.** On a conflict, the discarded deposit gets an id that is derived from its own and its amount. One that exceeds the member's quota waits for it, for 10 blocks per deposit.

**Cost.** One id can move funds twice, if both forks confirmed it with different amounts.

**Not covered.** The payer could instead take from its wallet with a new id. That has [its own entry](smaller-deposit-strands-payment.md).

**Tests.** `discarded_deposit_is_executed_once_although_its_id_is_reused`, and the scenario `known/deposit_id_reuse_voids_saved_payment`. The quota has no test.

**Expected failures.** `restore/lost_block_changes_transfers` shows a transfer in a block that no node fetched, with `--deposit-id` an id that moves funds twice,
and with `--credit-id` a conflicting credit that is dropped.
