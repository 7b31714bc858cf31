# Load from several machines, and a directory per host

## Problem

One 8-core load machine offers about 250,000 payments/s, and the goal is 800,000/s. With several machines, a payment is
scheduled on one clock and arrives on another. Also, every host got a copy of one directory with all keys.

## Design of the load

The options below were compared by reasoning. Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| How to divide the work | By member: one worker has a member's submitter and its reader. The checker orders a payment's statuses by time, and these then share a clock. Only finality crosses clocks. | Payers and payees separately: one feed carries both kinds of event, so two workers would read it. |
| Which members | The busiest first, to the least loaded worker | By index: the busiest payer of `uneven` sends 16% of all payments. |
| How workers get the workload | The coordinator sends it: 20 bytes per payment and worker, before the run. Traces need no other path. | Deriving it from the seed saves the transfer. It needs a second path for traces, and a checksum, because the generator uses floating-point functions. Worth adding if the transfer takes too long: 16 million payments are 320 MB per worker. |
| When records travel | Every 50 ms, about 77 bytes per payment. The drain and the monitor read the merged history, unchanged. | After the run: the drain needs the history to know whether a payment can still finish, so it would need a distributed version. |
| Clocks | Monotonic clocks, with offsets bounded by round trips before and after. Each worker gets the start on its own clock, so no record is converted. | Wall clocks with NTP: no known bound, and the fault tests skew them on purpose. |
| Who may start load | Whoever proves, by HMAC over two nonces, that it has all API tokens. It could offer that load without a worker. | A new shared secret, which is one more file to distribute. |

A worker's clock counts from the start of its process. Every run on loopback therefore has real offsets, and the test needs no
switch that fakes a skew: it starts two workers 3 s apart.

## Checks of the test

Two defects were inserted into the coordinator, one at a time.

| Defect | Result |
|---|---|
| The same start time for both workers, without their offsets | Fails: `clock_error_ms` is 3,034, and p90 is 3,053 ms. The p50 was 18 ms, so a median would not have shown it. |
| One member's records are not merged | Fails with 255 violations in 1,000 payments. |

## Measured

Commit 0734b7e, release build, 13 members of one node each, loopback, data on tmpfs, 5 s runs. The 32-core AMD EPYC was shared
with builds and other clusters, at load averages of 55 to 290, so times vary far more than the change can explain. No run had a
violation, and every payment was saved.

`uniform` at 800,000 payments/s:

| Clients | Other load | p50, p99 in ms | Cores: nodes; clients; coordinator |
|---|---|---|---|
| 4 workers | Almost none | 511, 1,027 | 11.9; 6.6; 0.14 |
| 4 workers | Some | 1,988, 3,802 and 1,612, 2,696 | 8.1; 4.3; 0.09 and 9.1; 4.6; 0.10 |
| 4 workers | Heavy, four runs | p99 of 7,177 to 13,793 | 3.4 to 5.3; 1.9 to 2.7; 0.04 to 0.09 |
| One process, 4 threads | Some | 2,366, 5,926 | 9.0; 3.8 |

`clock_error_ms` was 0.06 to 0.16 in all of them.

`uneven` at 100,000 payments/s without workers, alternating the benchmark before and after the change. Of six runs each, those
that kept up with the rate (98,000 saved/s or more):

| Benchmark | p50 in ms | Its cores |
|---|---|---|
| Before | 74, 69, 82 | 1.13, 1.11, 1.03 |
| After | 75, 67, 102, 71 | 1.18, 1.11, 1.04, 1.19 |

The other five runs had a p50 of 123, 515 and 3,034 ms before, and of 112 and 3,871 ms after.

## A limit that more machines would not have lifted

At 300 members a payer made one call per 30 ms, of at most 2,000 payments: 66,667/s. The busiest payer of `uneven` reaches that
at a total of about 420,000/s. This was found by reading, not in a run. A payer now calls often enough that its mean call has at
most 1,500 payments, which changes nothing below 50,000 payments/s per payer at 300 members.

## Directories

`devnet create --hosts` writes each key directly into the directories of the hosts that use it. It signs a registration per
member and calls the function behind `kupari genesis assemble`. That function ordered members by name, which put `member-10`
before `member-2` and broke the devnet's indexes, so it now compares a trailing number by its length first. On several hosts
the nodes verify the genesis keys themselves; before, the devnet had marked them as verified.

For 300 members on 151 hosts, creation takes 0.9 s on tmpfs and the directories take 72 MB, mostly copies of the public files.

Generating each key on its host was rejected. A member's two or three hosts need the same key, so a secret must travel anyway,
and the devnet runs no remote command. The machine that creates a devnet therefore still sees every key. Firms use
`kupari keys` and `kupari genesis`, where nobody does.
