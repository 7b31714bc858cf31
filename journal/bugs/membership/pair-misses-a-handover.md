# A pair that had missed a handover could not start without the ledger

**Found by** a model that tested membership and the contract.

**How it showed.** The other members paid, but the pair waited for witnesses until the ledger returned.

**Cause.** Only a leader took a view from a peer, and a pair has no leader without witnesses. It ignored their replies for the new committee, or had no link to one with a new key.

**Fix.** A node that calls witnesses while it gets no block asks its peers for a signed view, without the light accounts. It takes the committee, the keys and the inherited register from one that continues its own. The age of its own view still decides whether it may take over.

**Cost.** Two messages of format version 9. A peer answers each member once in 5 s.

**Test.** `membership/pair_that_missed_a_handover_needs_the_ledger`, also with `--replaced-key`.
