# Restarts hid a double spend from a member that was away

**Found by** a model that tested seals with dishonest members. It remained from [an earlier fix](double-spend-unaudited.md).

**How it showed.** A member locked one of two conflicting payments and stopped. The others applied the other one, which paid only an accomplice, and restarted. When the member returned
and showed its lock, nobody had the second signature.

**Cause.** The signed header of an applied batch that does not pay the member was only in its leader's memory.

**Fix.** An absent member's locks are within one window above the heads that it had when it left. So when a link to a committee member ends, a leader writes the headers of its recent batches
to its history, and each payer's next 17 while such a link is missing. A new leader does the latter too. Above 16 members, each keeps a header with a probability of 16 / n, drawn locally.
The entry is the one for released locks, so it needs no new format, and the audit already searches it.

**What remained,** until [a later change](relayed-member-hides-double-spend.md). Dishonest members can keep passing certificates to a member that is cut off from all honest ones, and fork more than a window later. The fork can then be at any index, so a
proof needs every header. Three ways were considered and not built:

| Option | Why not |
|---|---|
| Keep a share of every header while any member is absent | Among 300 firms one is always absent. By calculation, 16 copies of 2,400 headers a second are about 4 GB per node and day, for good. |
| A member without links to a quorum locks nothing new | A quorum can need a member that reaches only some of the others, so payments would stop. |
| Prove from a later header that the lock is not its ancestor | That needs a path which only the payer has, and an honest payer that lost its disks cannot supply one. |

Only one of the two payments is ever saved.

**Cost.** By calculation, about 350 bytes of history per kept header. An ended link costs each of 300 members at most about 200 KB, and each of 16 at most 2.5 MB, written 32 headers at a time.
A member whose link flaps can make the others keep their share of every header.

**Tests.** `seals/restarts_hide_double_spend`, `applied_header_goes_to_the_history_once_if_a_link_ends_or_is_missing`.
