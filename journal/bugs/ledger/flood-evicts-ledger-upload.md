# A flood evicted a member's upload to the ledger

**Found by** a model that read the ledger's limits. Tests on the loopback address confirmed it.

**How it showed.** While a member's transaction was being uploaded, an outsider opened more connections than the limit, or sent 256 MiB of incomplete
bodies. The ledger closed the member's connection, or answered 429. Repeating that would keep out every checkpoint, lock and proof that takes longer to upload
than the flood takes to fill a limit.

**Cause.** Both limits evicted the oldest holder, whoever it was, although nodes send their credentials with every request.

**Fix.** A request with a member's credentials reserves its connection and its body's declared length (`http/capacity.rs`). Reservations are limited to half
of each capacity, and shared fairly. A reserved holder that is the oldest is renewed, so the next oldest is evicted.

| Rejected, on paper | Reason |
|---|---|
| One pool that evicts the owner with the highest average use | A short burst has a lower average than a slow honest upload |
| One pool that evicts the largest owner | At 1,000 members, 333 stalled uploads of 0.8 MB would evict every checkpoint |
| Separate pools | They halve the capacity for either kind of client. With reservations, a request that gets none is treated as before |

**Cost.** One more signature check for a submission that has credentials. If members reserve all they can, a flood replaces the other holders twice as fast.

**What remains.** No process can defend its own link or CPU against saturation. An outsider's proof, and a connection before its first request, have no
reservation, but need only a few round trips. An upload above its member's fair share has none either, which at 1,000 members takes a flood by members.

**Tests.** `flood_of_connections_*` and `flood_of_bodies_*`, which failed without the fix, and `member_takes_its_share_from_one_that_has_reserved_everything`.
