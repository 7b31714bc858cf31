# A relay serves a bundle that nobody has validated

**Found by** a model that tested the peer messages as a dishonest member.

**How it showed.** A request for the shards of a bundle with a payment at offset 65,535 aborted the leader that served it. A bundle of 4.66 MB with an estimated size below 4 MiB got the honest members that served it banned.

**Cause.** The relay offered a bundle to its peers as soon as it matched a notice. Compacting it indexed by the unchecked offsets, and the size limit was applied to an estimate that holds only for valid rows.

**Fix.** Only a `WellFormedBundle` can be held, compacted or served. Its constructor makes every check that needs no chain, and limits the encoded size. A malformed copy bans the member that announced it.
A copy that is too large bans nobody, because a relay of format version 8 still sends one.

**Cost.** One more pass over the rows of each bundle, and one to count its bytes.

**Tests.** `peers/shard_request_aborts_any_leader`, `peers/oversized_copy_gets_honest_members_banned` and `malformed_copy_is_not_served_and_bans_only_the_member_that_announced_it`.
