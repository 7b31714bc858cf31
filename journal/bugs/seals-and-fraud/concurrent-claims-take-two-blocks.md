# A pair's takeover took two blocks if both nodes claimed

**Found by** a model that examined a [scenario's failure under load](../tests/failover-scenarios-need-fast-payments.md).

**Symptom.** With q - 1 witnesses, the link between a pair's nodes failed while both had clients. The member paid again after the second block instead of the first.

**Cause.** The ledger executed the first swap, which has the lower ballot. The witnesses had promised the higher one and refused that record, so its owner claimed again.

**Fix.** A block has a member's swaps in descending order of their records. Safety never depended on their order, and stored blocks replay as before.

**What remains.** If the node with the higher ballot has no link to the ledger, its swap never arrives, and the sibling still needs a second block. Three fixes were considered and not built:

- Leading under the executed record after a new prepare is unsafe. A minority may hold the sibling's higher record, which a later claim would find.
- A node without blocks could ask for no promise until its quorum is complete. That adds a round trip to each takeover during a ledger outage, and misses a link that hangs silently.
- Such a node could use a low ballot. Ballots would then no longer order the logs of abandoned histories by time.

**Cost.** None known.

**Tests.** The scenario `known/concurrent_claims_take_two_blocks`, and the expected failure `claimant_without_the_ledger_does_not_delay_its_siblings_takeover`.
