# After a seal has omitted a payment, a restart never finishes

**Found by** a model that tested the core.

**How it showed.** A closing seal timed out without a saved payment. A member that held the payment then restarted with its intact disk, and waited for lock
reports for good. With four members, nobody could pay.

**Cause.** A report counts once the cut has reached its heads. The holder refuses the seal's header, whose totals are smaller, so it never reached the
heads of a member that had merged that header.

**Fix.** A verified head that the member has refused for its totals counts as reached, except on its own chain. It costs nothing otherwise.

**What remains.** A member that never held the payment cannot merge the head of a payee that has spent it, because that payee is insolvent in its cut.
Counting such a head as reached is not safe: a Byzantine peer could send any head without its funding, and so hide an honest report's evidence of a rollback.
Reporters could leave out unsettleable payers instead, which was not built.

**Tests.** `known/omitted_payment_blocks_recovery`, and with `--spent` as an expected failure.
