# The time of each interface

**Method.** Four single nodes on ten cores of a loaded machine, in the `fast` profile. Each row has a random id, invoice and reference. A figure is the median of one run, in ms, and the three runs of each build alternated.

| Interface | Small | Medium | Large |
|---|---|---|---|
| One payment until `saved`, by the API; by `kupari pay` | 14 to 19; 26 to 28 | | |
| A bulk submission of 10; 1,000; 10,000 rows | 16 to 26 | 22 to 35 | 142 to 182 |
| A check of as many rows | 2 to 3 | 27 to 45 | 349 to 381 |
| A page of 1; 100; 10,000 events | 1 | 2 to 3 | 44 to 53 |
| A dry run of 1,000; 100,000 rows | | 65 to 93 | 2,997 to 4,516 |
| A payment run of as many | | 100 to 157 | 6,110 to 6,995 |
| Its repeat | | 57 to 76 | 2,770 to 3,703 |

Every interface is about linear: one dry run of 400,000 rows took 16 s under a profiler.

**The worst gap** was `kupari pay` with `--process-after` or `--hold`: [2,010 ms](../bugs/payment-queue/scheduling-waited-two-seconds.md), and now 12 to 19 ms.

**The next is the duplicate check,** which takes over twice as long as paying the same rows. Each text was simplified three times for each use, and each hash had its own allocation.
Without those, a check of 10,000 rows took 349, 381 and 358 ms instead of 427, 415 and 487. A dry run of 100,000 took 3,968, 4,516 and 2,997 ms instead of 3,624, 4,657 and 4,613, which is within the noise.
The test `fingerprints_of_generated_payments_are_stable` has the digest of the earlier code, so stored indexes stay valid.

**What stands in the way.** A row has dozens of fingerprints, and each costs a cache miss in each table and filter that it meets. Those are a third of the node's time and a sixth of the command's, and no other function has 7%.
Loading a row's buckets ahead of their use gained nothing measurable. The command compares the rows of its file on one thread, after the node has answered.
