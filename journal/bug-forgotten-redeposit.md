# A forgotten redeposit cannot be repeated (open)

**Found by** a model that tested the ledger and storage fixes.

**How it showed.** A discarded fork had a withdrawal, its redeposit, a payment that spent it, and 1,024 later transfers. After a restore with `--forget-ids`, the repeated deposit was refused and the payment never settled.

**Cause.** The fork's view no longer lists the deposit, so it is not pending. Repeating it needs the withdrawal to mature, whose head is insolvent without the deposit.

**Fix.** None has been tried. The ledger could keep the repeated deposit pending.

**Cost.** None.

**Tests.** The scenario `known/forgotten_redeposit_cannot_be_repeated`, which fails.
