# A member that had missed a block could not get it from peers

**Found by** three models, which tested the ledger, client histories and the core protocol.

**How it showed.** A member could not reach the ledger. Once anybody spent a deposit that it had not seen, it stopped receiving, and could not finish
a recovery. One `NameBlock` message of a Byzantine member made honest payers name a block that it had missed, which stopped their payments.

**Cause.** Views came only from the ledger.

**Fix.** A `CutRequest` can ask for a later view. It does so after a sign that one is missing: a head that could not be applied, a batch that waits although its
parent is applied, or a stale view. The answer has the peer's view with the ledger's signature. The member observes it only if its cut, with what that view funds of the
answer, covers the view's accepted cut. That is the rule for the ledger's own answers.

A member that follows the ledger through peers cannot submit its locks to a seal. So it still stops endorsing half a closing window after the ledger last answered it.
A node that has had no answer since it booted counts that time from when it began to lead.

Requiring f + 1 peers to vouch for a view was rejected. The signature proves the block, and a payer that alone had seen it would stay stopped.

**Cost.** Two fields of wire messages. A whole view, up to 103 KB with 300 members, for each block after which a member that is cut off needs one.

**Tests.** `view_is_observed_only_with_the_ledgers_signature_and_its_accepted_cut`, `later_view_does_not_extend_a_ledger_outage`, and the scenarios
`deposit_during_ledger_disconnection`, `return_during_ledger_outage` and `unseen_block_stops_payments`.
