# A pair waited if its link failed after a relayed takeover

**Found by** a model that tested [the previous fix](relayed-takeover-deposes-reachable-node.md).

**Symptom.** With q - 1 witnesses, a follower without a link to the ledger proposed a takeover. The sibling link returned, the leader relayed the swap, and the link failed again before the next block.
The record deposed the leader, and its owner never learned of it.

**Cause.** Two voters that hear each other need no takeover, but the claimant withdrew it only if neither got blocks. A submitted swap cannot be recalled.

**Fix.** A claimant that gets no blocks withdraws whenever its sibling is back as a voter, and offers the swap for a relay only otherwise. A late swap of its own is
[harmless](withdrawn-takeover-deposes-survivor.md). The relay remains for a sibling that has restarted or has a slow disk, which could not continue alone.

Rejected: storing the executed record at the witnesses, from which its owner would learn the result. Any later prepare of the deposed node would make the owner need the ledger again.

**Cost.** A claimant whose link to the ledger hangs silently withdraws 1.5 s after its sibling's next block, instead of leading with that block.

**Tests.** `voter_without_the_ledger_withdraws_its_takeover_instead_of_relaying_it`, `leader_without_the_ledger_claims_through_a_sibling_whose_disk_hangs`, and the scenario `known/link_fails_after_relayed_takeover`.
