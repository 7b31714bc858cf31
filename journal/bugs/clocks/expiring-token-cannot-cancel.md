# Without a quorum, a token with an expiry could not cancel

**Found by** a model that tested the fixes of tokens.

**How it showed.** A trio lost the ledger and the other members, and then its leader. A cancellation got the documented 503, but had no effect, and the payment was paid later. A revocation did the same.

**Cause.** The fix for slow clocks refused every call of a token while its expiry was uncertain. For a leader that has heard no other clock, every expiry is.

**Fix.** A cancellation or revocation passes if the expiry is only uncertain, and the leader's own timestamp precedes it.
At first only the leader made that exception, and the HTTP layer still refused the call as soon as its copy of the tokens came from the new leader. The scenario's call usually came within the
750 ms of the old copy's lease, and failed only on an overloaded machine. These two calls now leave the expiry to the leader, and the scenario waits for the new copy.

**Cost.** An expired token can cancel or revoke on a cut-off leader whose clock is slow. It cannot pay.

**Tests.** The scenario `controls/expiring_token_cannot_cancel_without_quorum`.
