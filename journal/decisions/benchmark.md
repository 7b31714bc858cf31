# The devnet and the benchmark

## Which process is ours?

A devnet is controlled by short-lived commands, so it must recognize its processes from files. A pid alone is not
enough: it is reused, it outlives a reboot in `devnet.json`, and without an init that reaps, a killed node stays a
zombie that `kill(pid, 0)` still finds.

| Option | Why not |
|---|---|
| Compare the command line | It is empty for a moment after `exec`, and again while a dying process still holds its sockets. |
| Compare the start time | Portable libraries report it in wall-clock seconds, which move when the clock is stepped. |
| **Hand the child a locked file as its standard input** | Chosen. The kernel releases the lock when the process closes its files, zombie or not. |

The first two were rejected on paper.

## Ports

Binding port 0 gives an ephemeral port, which an outgoing connection may take while the node is down. Probing for free
ports misses a network whose nodes are down. So networks lease ranges below the ephemeral ports in one registry per user.

## Exact percentiles instead of histograms

The checker needs a record of every payment anyway, so the statistics sort the same records. A synthetic history of
21.6 million payments among 300 members, with two statuses and one arrival each, peaked at 3.4 GB. Generating it took
3.8 s, and checking and summarizing it 18 s, on one core of a busy 32-core EPYC. References are not stored: a generated
one follows from the payment's index, and an arrival keeps a CRC-32 of the one it saw.

JSON has no infinity. `null` was the first idea, but `jq '.p99 < 2000'` is true for `null`, so a run that lost payments
would pass. The largest double compares correctly everywhere.

## When is a payment lost?

A run may end with members down, and their payments are then delayed, not lost. Asking the nodes whether they are ready
would let a stuck node excuse itself. So a member counts as available if it says so *or* if no fault affects it. For
payments that stay open, the balance checks accept a range instead of a value.

## A second replay of a trace

Trace ids are row indexes, so a second replay is a series of idempotent retries: it pays nothing and no event arrives.
Reporting that as infinite finality, or as success, would both mislead. The benchmark looks up each payer's first ids and
refuses before it sends anything.

## Which payments does an outage excuse?

The first rule set apart every payment whose lifetime overlapped an outage of its payer or payee. A payment that never
arrives overlaps every later outage, so one kill at the end of a run could have removed lost payments from the p99. An
outage now counts only if it begins within 2 s, the finality limit, of the scheduled time.
