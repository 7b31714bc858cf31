# Two histories of one member

A rollback leaves two histories: the one that continues, and one in a backup or a discarded log.

## The requeue

**Problem.** The requeue of a discarded log revived a cancellation whose hash had been evicted, and dropped the payments to a reconciled payee without a trace. In both cases the member cannot know whether the payment has finished.

| Option | Result |
|---|---|
| Delete the requeue | Loses every queue of a discarded log. |
| Hold such a payment for a confirmation | A confirmation paid a cancelled payment. |
| Refuse it as `possible_duplicate` | Chosen. That status already means "unknown", is final, and has an event. |

The discarded log says how many ids had failed at its end. If the retained hashes reach back that far, no later cancellation is forgotten, and its queue returns whole.
A voter now also keeps its log if an unmarked log of a higher ballot wins a recovery that no third intact log takes part in. An id that the two histories used for different payments can keep only one, so the node logs the other.
Every message to a sibling says whether a requeue is pending, and the leader answers lookups of unknown ids with 503 meanwhile. At first it kept that statement for ever if the sibling stopped.
Dropping it when the link closes would answer 404 during a mere restart, so it expires after the 60 s of silence after which a trio excludes a node. The leader then answers as after any reported rollback.

## A restore beside running siblings

**Problem.** After a start from empty disks, restoring node by node exited with 0 each time, and each sibling erased the backup.

Letting the backup win would roll a running member back through one command on one node. Requeueing it would return the queue but not the metadata. So the command refuses, if a sibling listens and the
node's present log has a later ballot and lacks committed entries of the backup. Seeding a node from a current backup still works. An empty directory shows nothing, so there the command only warns, and the node logs the erasure.

## Repeated failures

A retry of a backed-up failure now fails in the same way, even if it fits a forgotten sum. The first design trusted every hash. But the cancellation of an unknown id is also hashed while ids are forgotten, when
that id may have been paid. Such a hash is now followed by a marker, and its retry stays a possible duplicate. Hashes of versions 4 to 7 have no marker, so version 8 hashes a cancellation with another code, and treats every older one as marked.

## Ids that never return

After repeated rollbacks of whole members, some ranges stay unrecovered. Three runs with four members, recorded clients and five rollbacks each ended with 13 such ranges. Eight were withdrawals, of which the ledger knows only the sum.
For each of the other five, the payee's feed had exactly that amount without ids, and no id that the payer lacked. So no id that a payee's feed had failed to return.
