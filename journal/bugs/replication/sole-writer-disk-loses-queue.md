# Queued payments were lost with the disk of a pair's sole writer

**Found by** a model that compared the fault model with the records. The model promises that one lost disk loses nothing confirmed.

**How it showed.** One node of a pair was down. The other answered 202 for scheduled and unfunded payments, and then lost its disk. The member reported a rollback, and those ids got 404.

**Cause.** The answer waited for a certified header, which reveals the loss, but the payment was on one disk.

**Fix.** The answer also waits for [copies at other members](../../decisions/copies-of-a-sole-writers-queue.md), from which the pair requeues after a rollback.

**Tests.** `known/sole_writer_disk_loses_queue`, also with `--declare-lost`, and the simulator's `queue_copies`.
The copies also fix `known/copy_displaces_sole_writer --paused`, in which a copy of the writer replaces the paused original.

A model that tested this fix found two faults in it:

| How it showed | Fix | Test |
|---|---|---|
| The writer created and revoked a token. Its payment returned without the approval that the revocation had required. | A returned payment whose token is unknown needs an approval. Each copy names the configured tokens, because the sibling may not have registered them yet. | `controls/copy_returns_payment_of_revoked_token` |
| All three holders were down, and an accepted id got 404. | Unknown ids get 503 while three successors are silent, for at most an hour. | `record/accepted_id_is_unknown_while_holders_are_down` |

Later fixes added [more holders](../recovery/queue-copies-depend-on-three-holders.md), and copies of [tokens, approvals and alerts](../recovery/sole-writer-disk-loses-tokens.md).
