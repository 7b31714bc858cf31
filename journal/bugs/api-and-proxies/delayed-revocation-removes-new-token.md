# A revocation that had timed out revoked the replacement

**Found by** a model that looked for other calls with the race of [the balance alert](../payment-queue/delayed-request-reverts-alert.md).

**Symptom.** A client timed out on a paused follower, repeated its revocation on the leader and created a new token with that name. The follower resumed and revoked the new token.

**Cause.** A revocation named only the token's name, which can be used again.

**Fix.** As for the alert, the node reads the token, asks the kernel whether the client has closed the connection, and then revokes only the token that it has read.
The condition is the hash under that name, not the version of the list, so that changes of other tokens cannot starve a revocation.
It needs a new operation, and so applies from format version 9. Until then, only the check of the connection applies.

**The other calls.** Payments, cancellations, confirmations, releases and deposits name an id that is never used again, so a late repeat changes nothing.
Three late calls can still have an effect. A creation adds a token whose secret nobody has, if the name is free by then. An approval applies to a payment that was suspended meanwhile.
A revocation covers a secret that a configuration file has gained under that name meanwhile. These were found by reading.

**Cost.** One more call to the leader for each revocation.

**Tests.** The scenario `controls/delayed_revocation_removes_new_token`, and `delayed_revocation_keeps_a_token_that_was_created_after_its_read` in `clients/operations.rs`.
