# Copies of a sole writer's queue

**Problem.** A pair that runs on one node [lost its queued payments with that disk](../bugs/replication/sole-writer-disk-loses-queue.md).

| Option | Result |
|---|---|
| Accept no payment that has to wait while a node writes alone | Not built. Scheduled payments, holds and approvals would stop whenever a node is down. |
| Replicate the sole writer's log to other members | Not built. Its size follows the whole network's load, and every endorsement would wait for it. |
| Copy every acceptance | Not built. At about 200 bytes each, a payer of 1,000 payments/s would add 17 GB a day to each holder's history. |
| Copy only what is still queued or pending once the anchoring header is certified | Chosen. The answer waits for that header anyway, and its batch takes the funded payments, so those cost nothing. |

The copies reuse the messages, holders, quota and cipher of the [copies of receipts](../../internals/recovery.md#copies-of-receipts), under a payee id that no account has. So a dishonest member gains no new way to make others store data.
Their keys start with the index of the payer's head, which never goes back, and the log has the latest key. After a rollback the pair therefore fetches only what its log lacks.

A replaced node key may be stolen, so one member's copy counts only under the present key. The first version also trusted the keys since the end of the log, because a forged payment needs a confirmation.
A model that tested it stopped the firm with one dishonest member and the stolen key: each forged hold reserved the whole balance, and each new copy prolonged the fetch (`peers/replaced_key_forges_queue_copies_forever`).
Later, a copy got [f + 1 holders, up to 16](../bugs/recovery/queue-copies-depend-on-three-holders.md), and counts under a replaced key if that many return it.

The payments return through the [requeue of a discarded log](requeue-and-restore.md), which already handles cancelled, paid and reconciled ids. That starts only after the forgotten ids are back, because copies of payments that were paid later could otherwise overfill the queue.

**Cost.** A sole writer's answer for a payment that has to wait takes one more round trip and a holder's sync, and gets 503 without its holders. A backlog of funded payments is copied too, and uses the quota for receipts. Each takeover and join adds a record.
A returned payment has a new `accepted_at`, and needs a confirmation. [Tokens, approvals and alerts](../bugs/recovery/sole-writer-disk-loses-tokens.md) got copies later. A member's only node makes no copies, because it must accept payments while it is cut off.
