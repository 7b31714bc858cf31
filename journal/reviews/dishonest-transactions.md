# Seeded transactions of a dishonest member

The reviews of the contract had missed an [invalid node key](../bugs/membership/invalid-node-key-aborts-nodes.md) and a [rejected proof](../bugs/seals-and-fraud/rejected-proof-hides-later-ones.md).
Their tests sent only values that the commands produce, and never a transaction during a block.

`crates/kupari-contract/tests/rules/dishonest_member.rs` builds each kind of a member's transaction, overwrites a run of its encoded bytes, decodes it, and only then signs it.
Half of them arrive while a block executes. Three honest members pay, report and finish handovers meanwhile. Even seeds run in format version 8, and odd ones in 9.

After each block it checks that funds are conserved, that the state, the view and the block survive encoding, that every key in the roster is valid, and that no honest account has closed.
At the end a valid proof must slash. It has no coverage feedback, one dishonest member of four, and no certificate that the member forges.

Without the fix of either bug, seed 4 finds it. With both, seeds 0 to 63 and 100 to 1,099 found nothing. CI runs 0 to 31.
