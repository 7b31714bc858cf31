# A creation or an approval that had timed out undid a later revocation

**Found by** a model that fixed [the delayed revocation](delayed-revocation-removes-new-token.md), by reading.

**Symptom.** A paused follower resumed, and created a token whose name the client had revoked meanwhile. In the same way it approved a payment that a later revocation had suspended.

**Cause.** Both calls were unconditional.

**Fix.** The node reads the leader's count of revocations, asks the kernel whether the connection is open, and makes the call conditional on that count. A revocation of an unknown name counts too. Before format version 9, only the connection is checked.

**Cost.** One more call to the leader for each creation and approval.

**Tests.** The scenario `controls/abandoned_call_undoes_revocation`, also with `--approval`.
