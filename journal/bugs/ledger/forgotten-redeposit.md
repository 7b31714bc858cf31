# A forgotten redeposit could not be repeated

**Found by** a model that tested the ledger and storage fixes.

**How it showed.** A discarded fork had a withdrawal, its redeposit, a payment that spent it, and 1,024 later transfers. After a restore with `--forget-ids`, the repeated deposit was refused and the payment never settled.

**Cause.** The fork's view no longer lists the deposit, so it was not pending. Repeating it needed the withdrawal to mature, whose head is insolvent without the deposit.

**Fix.** A restore keeps the total of withdrawals that the fork had settled. Until the chain has settled as much, a deposit whose wallet lacks only that difference
becomes pending, with the new outcome `Deferred`. The view has both, in `discarded_funds`, so the watcher computes exactly which deposits a head would fund.

Rejected options:

- Executing the fork's unlisted deposits as one sum. The documented repeat would then move funds twice.
- One transaction with a deposit and a checkpoint. It fails if a head spends two forgotten deposits.
- Maturing the withdrawal without its head. If a seal omits that head, the deposit has created money.

**Cost.** A format change in the view and the ledger's state. A view without such funds keeps its encoding. After such a restore, a new deposit that exceeds its wallet
may wait instead of being rejected.

**Tests.** `repeated_deposits_wait_for_discarded_withdrawals_up_to_their_amount`, and the scenario `known/forgotten_redeposit_cannot_be_repeated`.
