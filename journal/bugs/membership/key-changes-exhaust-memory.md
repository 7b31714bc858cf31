# Key changes of a few members exhausted every process's memory

**Found by** a model that tested with dishonest members.

**How it showed.** Four members of 13 each froze and replaced their node keys 64 times. A node grew from 4 MB to 133 MB, and the ledger from 5 MB to 157 MB, with the square of the number of changes.
By reading, the roster of about 49 such members also exceeded the 1 MiB that its peer message allowed, so honest members would have banned each other.

**Cause.** `LatestMembership` was a list that only grew, so that a reader could keep a plain reference. Each element had all earlier key changes.

**Fix.** It holds the latest membership and the latest signed one under a lock, and a reader clones the `Arc`. The messages with a roster allow every key change of half of the accounts.

**Cost.** A read lock and a reference count for each access, instead of a walk along the list. A peer's roster may have 12 MB, which the transport charges to its share.

**Tests.** `replaced_memberships_are_freed`, and `roster_with_every_key_change_of_a_third_of_the_members_fits_its_message`. The finder's script takes 150 s, so CI does not run it.
