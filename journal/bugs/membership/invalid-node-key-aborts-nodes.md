# A node key that is no curve point aborted every honest node

**Found by** a model that tested the contract as a dishonest member.

**How it showed.** A member replaced its signing key by 32 bytes that do not decode. Each node that then encrypted a message for that member
aborted, and again after every start.

**Cause.** The ledger tested a new key only for small order, by verifying a signature, which fails for a key that does not decode.
`compute_shared_secret` assumed that the roster has only valid keys.

**Fix.** One function decodes a key and checks its order. The ledger uses it for every key, also for its own and the issuer's in a genesis file.
A roster that already has such a key stops nobody: no message for that member is forwarded, and none of its signatures verifies.

**Cost.** None.

**Tests.** `contract/invalid_node_key_aborts_honest_nodes`, `replacement_needs_a_signing_key_that_is_a_point_of_large_order`,
`member_with_an_invalid_key_in_the_roster_has_no_cipher`.
