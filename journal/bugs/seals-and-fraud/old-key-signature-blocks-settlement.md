# A signature by a replaced key keeps a lone member from settling

**Found by** a model that tested the contract and the endorsement rules.

**How it showed.** A member that had missed a key replacement took a cut in which the dishonest payer had signed its new headers with the old key. The ledger then rejected each of its checkpoints.
With the honest answer, it banned the sender for `invalid payer signature`.

**Cause.** Certificates were verified with the roster of the peer's view, and the payers' signatures of the same update with the member's old roster.

**Fix.** `verify_certified_signatures` uses the roster that has verified the certificates. That roster also follows the node's, which peers update without the ledger.

**Cost.** None.

**Tests.** `contract/old_key_signature_blocks_lone_settlement`.
The same cause made a wiped member [ban an honest peer](../../reviews/final-check.md) in a network with light accounts and replaced keys.
With the fix taken out, `wiped_member_bans_nobody_*` showed that ban in 7 of 12 seeds, and with it in none.
