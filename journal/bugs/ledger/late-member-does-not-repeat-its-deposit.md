# A saved payment did not settle until its payer repeated a discarded deposit

**Found by** a model that tested restores.

**How it showed.** Both copies of the ledger were lost, and the restore discarded a deposit's block, because every node with that block was down. A saved payment that spent the deposit did not settle after those nodes had returned.

**Cause.** A restore [merges no forks](../../decisions/final-blocks.md), so only an operator repeated the deposit. One who had let `kupari deposit` choose the id might no longer have known it.

**Fix.** A node that refuses the restored chain submits its member's deposits from the discarded view after each block, with their ids. It does not if the member has deposited under a new id since, because that may be the operator's replacement.

**Cost.** None in other runs. Three tests needed a member that stays late, so their deposit now depends on a credit that is lost too.

**What remains.** Only the issuer can sign a lost credit, and only the payer its deposit. A dishonest payer can withhold it. By reading, a deposit before the discarded view's latest 1,024 transfers is not repeated, and an operator's deposit under a new id executes too if it shares a block with the repeat.

**Tests.** `restore/spent_deposit_discarded --stale-disks` was an expected failure. With `--lost-credit` it still is.
