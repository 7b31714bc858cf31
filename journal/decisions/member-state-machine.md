# The member as a state machine, and the holes found while designing it

## Working and committed state

The leader must decide on uncommitted state (a lock taken a millisecond ago) but answer from committed state.

| Option | Verdict |
|---|---|
| One state, and wait for each commit before the next decision | A sync between any two steps. Rejected. |
| One speculative state, reloaded from disk on step-down | Snapshots and reads need the committed state anyway. Rejected. |
| Two copies; the leader applies each record twice | Chosen. It costs about 1 MB, and step-down is a `drop`. |

Followers forward every call instead of reading locally. A follower's state lags, so a client that moved between
nodes would have seen `saved` and then `pending`.

## Hole: a backup can hold a batch that was never committed

The starting design skipped only after every disk might have been restored. Counterexample: the leader seals batch
P at index i on its own disk, a backup is taken, and the leader dies before P is replicated. The next leader seals
P' at i, and signs it. Later every node is restored from that backup. Recovery finds a pending P, which it must
finish in case P holds locks, and signs it. If a cheating aggregator hid P', the member is now slashable.

| Option | Verdict |
|---|---|
| Never sign a restored pending batch unless a peer reports it | After a plain restart, a signed P that one aggregator holds back would race the skip, and split locks stop the member for good. Rejected. |
| Write "signed" to the log before sending | A third sync per batch. Rejected. |
| Every new leader gets a skip certified before it seals payments | Chosen. P' is then at i + 1 or later, and the skip at i is certified, so recovery finds it. |

It costs one certificate's time per failover. In return, not signing twice no longer depends on replication being
right: the quorum fences leaders. The failover skip uses no sequence numbers, since nothing signed was forgotten.

## Hole: the first start looks like a restore

An empty disk at first start cannot be told from a wiped one, so the first start needs a skip, and a skip that uses
16,384 numbers would make the first payment number 16,385. A first-start marker file can itself be restored. Instead
a payment header is invalid at index 1. A fresh skip certified there proves that no payment was ever signed.

## Hole: a recovered id that is not committed yet

After losing its disks, a member gets ids back from payees. Between that record and its commit the id is in no queue
and not in the history, while payments to that payee are released again. A retry in that window would pay twice. The
gate now lists ids that uncommitted records finish.

## Hole: a valid root with a forged certificate

Caching verified certificates by bundle root would let a peer attach a junk aggregate to a root that is known to be
certified. The member would store it as a head and later fail to settle. The cache key is the whole certificate.
Likewise a certificate does not cover the payer's signature, so that is checked before a head is stored.

## Endorsing an applied batch

The starting design kept a pruned record of recent locks. One number per payer does the same: the highest index at
which the member's lock was not, or might not have been, the certified header.

## Receipts

Endorsers cannot check the remittance tree, so a receipt must prove its amount against the payment tree. With
payments in sequence order, a payee with 55 payments in a batch of 16,384 would need 55 paths. Sorting by payee
makes it one or two. Sorting alone would have reordered sequence numbers, so each payment carries its offset, at 1
to 2 bytes.

## Hole: a cheater can outrun its evidence

The first version compared a lock with the certified header only when the head moved to exactly that index, or when
the peer that supplied a cut still retained that batch: about 4 s at peak load. A cheater that went on paying on the
majority side of a partition was never slashed, because the minority merged a later head and dropped its lock.
Retaining every signed header would cost 900 MB an hour. But payees keep their receipts anyway, so receipts now carry
the payer's signature (64 bytes), and a member shows overtaken locks to all peers. A proof from the certificate alone
would have saved those bytes, but would let a cheating quorum frame an honest payer.
