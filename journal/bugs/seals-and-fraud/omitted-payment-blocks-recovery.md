# After a seal has omitted a payment, a restart never finishes

**Found by** a model that tested the core.

**How it showed.** A closing seal timed out without a saved payment. A member that held the payment then restarted with its intact disk, and waited for lock
reports for good. With four members, nobody could pay.

**Cause.** A report counts once the cut has reached its heads. The holder refuses the seal's header, whose totals are smaller, so it never reached the
heads of a member that had merged that header.

**Fix.** A verified head that the member has refused for its totals counts as reached, except on its own chain. It costs nothing otherwise.

**Second cause.** A member that never held the payment cannot merge the head of a payee that has spent it, because that payee is insolvent in its cut.
Counting every such head as reached is not safe: a Byzantine peer could send any head without its funding, and so hide an honest report's evidence of a rollback.
Reporters could leave out unsettleable payers, but that would hide the evidence in their certificates too.

**Second fix.** An unfunded head counts as reached only in the report of the peer that supplied it, and only if the member has that peer's ledger view. The member
reads the head's certificate as a merge would, so its own share in it still reveals a rollback.

**Tests.** `known/omitted_payment_blocks_recovery`, with and without `--spent`, and `unfunded_head_counts_only_for_its_supplier_and_still_reveals_a_rollback`.
