# Rows and receipts in a running network

[Header format 3](header-format-3.md) had a specification and a separate implementation, which no node used. This entry records how it replaced format 2, and what that costs.

## One set of types

`Header`, `Batch`, `Totals`, `CutEntry` and `Receipt` each cover every format. Each new encoding starts with bytes that the old one cannot have.
So stored logs, histories and signed statements of the ledger keep their bytes, and needed no migration.

The plan was an intermediate step in which members accept format 3 while payers still build format 2. It was dropped, because it needed a second set of constructors in every test.

- Totals are always a trie. A chain that has no header of format 3 yet also has the genesis length of its dense digest. Only such a chain may continue in an old format.
- The ledger never executes a stored block again, so every seal has format 3.
- A batch caches the totals and peaks after it. Expanding a compact batch derives them, and validation and both applications then reuse them.
  The cache had a hole in its first form: a child that was derived from a parent with altered rows would have passed validation above the genuine parent.
  A result is now cached only if the parent's totals match its header. A test keeps that case.

## A receipt covers a subtree of its row

One type serves the whole row that a payer sends, the blocks of 1,024 payments that a history stores, and the single payment that is exported.
The left siblings give the payee's total before it, so the feed knows exactly where a payment is missing.

Several parts had assumed one receipt per batch: the index keys, imports, late details, search and statements. They now compare sequence numbers.
The last two were found by reading, after every test had passed.

A payer stores a batch of up to 4,096 payments as one entry, and recomputes its trees for a receipt. It stores a larger one as blocks with their paths.
That hashes the batch once more on each node, and a receipt then reads one block.

Every member accepts batches of 262,144 payments, but payers build at most 32,768 by default. One step of the protocol thread builds a batch, and the window now carries the rest.
Larger batches were not measured in a network.

## A header's descendants

A payee may get only the certificate of a descendant. Its receipt then has the up to 16 headers in between, rather than a path to `ancestors_root`.
That also works for old formats, and is shorter for the usual distance of one header.

## The proof of a settlement

The design was a path from the payment's header to the `ancestors_root` of a settled head. That needs the digest of every header in between.
The ledger sees only the heads of checkpoints, and a payee that has caught up by a merge never sees the others. Only the payer could keep them, and it may be gone or dishonest.

Instead, the ledger stores the heads of each settlement, and signs the first one beyond a sequence number. The verifier checks the payment's certificate, and that its header is in that chain:

- The certified headers of one generation are on one chain, so the indexes decide.
- After one seal, the head's `ancestor_count` and index show how many headers the seal kept.
- After two seals between a payment and its settlement, there is no proof.

Comparing only sequence numbers would be wrong, because a seal that times out uses up the numbers of the payments that it omits.
This proof still depends on the keys that signed the certificate, which the path would not. Nothing creates an `AncestorProof` outside tests.

## A bystander's cost

`cargo run --release --example bystander_cost` decodes, expands, validates, encodes and twice applies each batch of a bundle. It excludes signatures and certificates.
There are 300 members, payers and payees follow Zipf's law, and a bundle has 100 ms of payments. The same source ran against format 2, with the program's allocator in both.
The times are thread CPU time, as the median of four alternating runs on a busy Xeon with SHA instructions. Format 2's slowest run at 6,000/s took 671 µs, and all others were within 9% of their median.

| Payments/s | Batches | Bytes, format 2 | Bytes, format 3 | µs, format 2 | µs, format 3 at first | µs, format 3 |
|---|---|---|---|---|---|---|
| 600 | 37 | 5,211 | 4,163 | 127 | 126 | 118 |
| 6,000 | 163 | 24,076 | 19,553 | 552 | 712 | 666 |
| 60,000 | 297 | 60,102 | 48,005 | 1,286 | 2,865 | 2,653 |
| 250,000 | 300 | 124,569 | 79,371 | 2,320 | 5,842 | 5,461 |
| 1,000,000 | 300 | 377,876 | 146,895 | 6,206 | 11,466 | 10,455 |

At 4,000,000/s, format 3 took 267,595 bytes and about 21 ms before the last change, and format 2 cannot hold the busiest payer's batch. The bound is 90,000 rows per bundle.

A header without its rows takes 38 to 40 bytes besides its signature, instead of 78. So bytes fell by 19% at 6,000/s, and by 61% at 1,000,000/s.

**The goal that 6,000/s costs no more CPU time was missed, by 114 µs per bundle, or 0.1% of a core.** The guess was that hashing a few trie nodes beats hashing 2.4 KB of dense totals.
That holds for one row. But each further row costs a leaf of the trie, a leaf of `rows_root` and a Merkle node, where format 2 hashed 32 payments at once.
Buffering the hash input, storing trie leaves as they are hashed, and looking each total up once gained 7% together. SHA-256 compression is now about half of the time.
Hashing two nodes at once would need unsafe code. Several rows per leaf of `rows_root` would show a payee its neighbours' rows.

## A follower's cost

The first measurement left out followers, which was a mistake: in format 2 they took the digest of the totals from the log, but now they derived every root again.
A benchmark of 750 nodes on one machine showed a regression, and most of those nodes follow.

The trie now computes its digests on first use, and the log has `rows_root` and `totals_root` for a batch of four or more rows. Only a node's own log may supply them.
The example gained a follower, and ran on a machine with a load of about 200. The times are medians of five to seven runs, and the slowest were up to 28% higher.

| Payments/s | Follower µs: format 2 | Deriving all | With stored roots | Log bytes: format 2 | Deriving all | With stored roots |
|---|---|---|---|---|---|---|
| 600 | 36 | 128 | 131 | 5,207 | 4,159 | 4,317 |
| 6,000 | 152 | 680 | 599 | 24,072 | 19,549 | 21,451 |
| 60,000 | 420 | 2,768 | 1,234 | 60,098 | 48,001 | 63,229 |
| 250,000 | 946 | 5,396 | 1,625 | 124,565 | 79,367 | 99,165 |
| 1,000,000 | 2,912 | 10,681 | 2,741 | 377,872 | 146,891 | 166,691 |

In those runs, a leader at 6,000/s took 659 µs in format 2, 806 µs before this change and 873 µs after it. The last two ranges overlap, and at higher rates they differ by 3% at most.
**A follower at 6,000/s still costs four times as much as in format 2, or 0.45% of a core more.** Storing all three roots of every batch should remove much of that, for about 45% more log bytes than format 2. That was not measured.

## Checkpoints

The peaks make the largest checkpoint of 300 members 1.55 MB instead of 1.24 MB, so spam can delay one by 13 blocks instead of 10.
