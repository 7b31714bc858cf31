# A payment that spent a redeposited withdrawal did not settle after a restore

**Found by** a model that tested the ledger's restore.

**How it showed.** A discarded fork had a matured withdrawal, a deposit of that money, and a payment that spent it. The payment stayed saved and never settled.

**Cause.** The pending deposit waited for the wallet, and the wallet for the withdrawal to mature. The only head with the withdrawal is insolvent without the deposit.

**Fix.** The ledger retries an insolvent checkpoint together with the pending deposits that its withdrawals fund. It matures only the amount that each deposit
lacks, so the whole effect is in the view and survives another restore. A view does not list pending deposits, so after a restore one member per block submits
the heads that would be solvent if their unmatured withdrawals were deposited again.

**Cost.** That amount skips the challenge window, which it had passed in the fork. Cuts that are in their window start it again. If no such deposit is pending,
the ledger rejects one checkpoint per block for as long as the head is insolvent. `kupari settle --config` does not submit such a head: it takes a running node.
The view has since [gained the pending deposits](pending-deposits-missing-from-view.md), which ended both.

**Tests.** `head_that_spends_a_redeposited_withdrawal_is_accepted_with_the_deposit`, and the scenario `restore_discards_redeposited_withdrawal`.
