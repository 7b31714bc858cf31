# One slow disk stopped a pair during a ledger outage

**Found by** a model that tested the replication fixes.

**Symptom.** With q - 1 witnesses, no ledger and syncs of 350 ms on the follower, a pair paid nothing and began about two terms per second.

**Cause.** The leader proposed to write alone, which ended its term. The proposal needed the ledger, so it was withdrawn, and the next term did the same.

**Fix.** While neither node gets blocks and the follower answers, the leader does not propose on a partial quorum. Its claim continues once the quorum is complete or a block arrives.

**Cost.** Until then, writes take as long as the slow disk does.

**Tests.** `slow_follower_stays_in_the_write_quorum_while_a_claim_cannot_finish` and the scenario `known/slow_follower_repeats_withdrawal`.
