# A restore never ended after a member had relayed a lost block

**Found by** a model that tested the operator's tools, in a random fault run.

**How it showed.** With all four members online and honest, the votes were 2:2, and `kupari ledger restore` waited forever.

**Cause.** A member took the lost block from a peer before it had fetched the restored one. The command waited for a quorum on one chain.

**Fix.** Without `--members`, it also ends once a quorum has voted and the absent members cannot change the winner. The unattended repeat still needs a quorum on the chain of its directory, because only that shows that the directory is no stale copy.

**Cost.** A tie goes to the longest chain without the operator's consent. The other is discarded like any fork.

**Tests.** The scenario `known/relayed_lost_block_splits_restore`, and `split_election_is_decided_only_if_no_absent_member_can_change_the_winner`.
