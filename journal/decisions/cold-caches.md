# Followers, totals and commits with cold caches

## The problem

With a bundle every 100 to 200 ms, two-core machines with 7.5 nodes each were [53 to 87% busy](../measurements/pipelined-finality.md). The aim was to halve what a bundle
costs a node. **That was missed by far.** The [accounts](../measurements/node-costs.md) show why: about two fifths of a leader's time are signatures, and the rest is spread thinly.

One cause is common to much of that rest. A node runs for a few milliseconds per bundle, between other processes, and finds its data outside the cache. A follower took 9.8 µs to
apply a batch in a network, and 3.7 µs in `bystander_cost`. The allocator's first access to a free block took more of its time than SHA-256.

## What changed

| Change | Why it is safe |
|---|---|
| A follower applies about eight bundles in one step, or 128 KiB | It stores and acknowledges each entry as before. A takeover, a block and a search make the entries due at once. |
| A follower adds rows to the totals only when those are read | The log has the roots and the pair count of a batch with four rows or more. |
| The log is written through the page cache, so the read after each sync does not wait for the device | That read only has to reveal an overwrite, which replaces the cached pages too. A start still reads the device. |
| A digest is padded in place, and the delta codec reuses its buffers | Tests compare the first with `Sha256`, and the second with every possible encoding. |

The log had [stayed with direct I/O](../measurements/cost-per-bundle.md) to keep its files out of the page cache, where they now take about 5 MB per node. In a loop of 16 KiB commits to a reused file,
a commit took 117 to 137 µs instead of 144 to 198, and slept twice instead of three times. It wrote 12% more bytes. On newly allocated blocks there was no clear gain.

## The gain

300 members ran as 750 nodes on 32 vCPUs, with a window of one. The builds before and after these changes alternated three times, for 9 s at each rate. `scripts/node_costs.py` sampled 4 s of each.
The changes were not measured apart.

| Per bundle | 6,000/s: before | After | 40,000/s: before | After |
|---|---|---|---|---|
| Follower's protocol thread, ms | 3.7, 2.8, 3.0 | 2.0, 2.4, 2.3 | 7.8, 6.5, 6.4 | 4.9, 4.5, 4.6 |
| Follower's snapshots, ms | 0 | 0 | 0.6, 0.3, 0.2 | 1.3, 0.7, 0.7 |
| Follower's log thread, ms | 0.8, 0.7, 0.7 | 0.6, 0.7, 0.7 | 2.2, 1.5, 1.4 | 2.2, 1.5, 1.5 |
| Leader's protocol thread, ms | 20.6, 15.4, 15.3 | 13.0, 16.1, 14.9 | 34.1, 27.5, 26.2 | 29.5, 29.3, 25.0 |
| The run's p99, ms | 1,185, 894, 742 | 730, 820, 728 | 2,851, 2,570, 2,514 | 2,204, 1,718, 2,092 |

A follower's protocol thread takes 23 to 30% less. **Leaders and the log thread show no gain.**

## How to measure a few percent on a busy machine

Separate runs resolved nothing: the number of bundles per second varied by half, and with it every figure per bundle. So the variants ran **in one network**, a third of the members each, under
uniform traffic. They then see the same bundles and the same contention. Three groups with one build differed by at most 1% in the protocol thread's median CPU time.

With 96 members on a machine with a load above 300, that method found **no gain from any change above**, within 2%. A cycle there lasted longer than a follower's delay of 255 ms, so no bundles were merged.
That suggests that merging gives most of the gain.

## Options that lost

| Option | Result |
|---|---|
| Subtrees of up to 512 totals as two arrays instead of a tree of pointers | Measured in one network: under 1%. Its 96 members have small tries, and it was not compared at 300. It is not merged. |
| Transparent huge pages | Measured in one network: followers 10% faster, leaders 3%, for 46% more memory. |
| Never returning memory to the kernel | The same: under 2%. |
| Locks logged without their rows and signatures | Not built. A seal may need them from the only honest endorser, after its leader has failed. |
| Feeding a trio's third node late, in larger writes | Not built. It saves up to a fifth of the syncs, but a commit would wait for two given disks instead of the faster two. |
| Verifying several certificates at once | By counting, half of a check for the 45% of members that a bundle does not pay: about 2% of a leader. |
| Tables of multiples for the payers' keys | By counting, 45 point additions per signature instead of 70, but without the library's vector code or with cache misses. |
| All roots of every batch in the log | Not built. It adds about 40% to the siblings' traffic at 6,000/s, and packets cost more than hashes. |
| No heartbeat while entries flow | Not built. By counting, it saves a sixth of the siblings' messages. |
