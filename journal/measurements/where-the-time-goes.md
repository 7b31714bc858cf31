# Where the time goes at full size

**The questions for many machines.** Which costs dominate a two-core machine at 6,000 and at 100,000 payments/s? Do the changes against overload hold finality under 2 s when a third of the members leave and return?
One 32-core machine cannot answer them: 750 nodes saturate it, and it has no slow machines, tunnels or separate disks.

## Method

300 members ran as 750 nodes on 100 two-core machines, in three sites 80 ms apart, with an MTU of 1,500, uneven traffic, UUIDs, `--no-settle` and release builds. Eight two-core workers ran each build's own clients.
A script read `/proc` each second and each node's metrics every 5 s. Traffic crossed tunnels that use the machines' cores. Every run with a figure saved every payment, with no violation.

There were three sets of machines. The first ran 2a2bb499 ("before"), the second 9b9bffce, and the third the later builds, so compare only within one set.
"Final" is 66b8ea7a with the [final limits for handovers](../decisions/starved-nodes.md), which it took from the environment. 336868f7 has looser limits.

## The main job: 6,000 payments/s for 60 s

| Build | Set | p50, ms | p99, ms | Worst payer's p99, ms |
|---|---|---|---|---|
| Before | 1 | 287 | 1,064 | 13,361 |
| 8f61887e | 1 | 380 | 1,216 | 5,835 |
| 9b9bffce, for 50 s | 2 | 281 | 543 | 831 |
| 336868f7 | 3 | 260, 250 | 601, 392 | 2,155, 892 |
| 8f61887e | 3 | 287, 275, 278 | 498, 482, 641 | 737, 851, 1,073 |
| **Final** | 3 | 263, 265, 269 | 440, 452, 479 | 546, 1,175, 926 |
| The limit from distance: three or four one-way trips of 40 ms | | 120 to 160 | 120 to 160 | |
| The [roofline](payment-trace.md#the-stages) with a 100 ms interval | | 174 | 240 | |

The runs of 8f61887e lay between those of the newer builds, but only its last one between two of the final build. The third set was the healthiest, so most of the gain against "before" may be the machines'.

The final build's second run, beside the run before the changes. A stage is each leader's mean, from `stage_duration_seconds`.

| | Before: half of the leaders | 90% | The last | Final: half | 90% | The last |
|---|---|---|---|---|---|---|
| Signing a due batch, ms | 9 | 31 | 541 | 6 | 14 | 36 |
| Receiving a bundle, ms | 18 | 25 | 238 | 15 | 20 | 29 |
| Endorsing it, ms | 11 | 23 | 135 | 9 | 14 | 28 |
| From a bundle to its certificate, ms | 92 | 121 | 361 | 80 | 122 | 130 |
| From a submission to its certificate, ms | 193 | 220 | 3,411 | 188 | 203 | 238 |
| One sync, ms | 2.4 | 5.7 | 40 | 1.8 | 3.1 | 10 |
| A payer's p50, ms | 277 | 313 | 2,408 | 262 | 280 | 323 |
| A payer's p99, ms | 757 | 3,343 | 13,361 | 430 | 469 | 1,175 |
| A leader runs, ms per second | 145 | 189 | 256 | 139 | 187 | 257 |
| It waits for a core, ms per second | 274 | 518 | 1,249 | 234 | 422 | 1,002 |
| A machine's time taken by its host, % | 7 | 29 | 60 | 2 | 11 | 49 |

With the final build, the median machine spent 25% computing, 24% in the kernel, 2% on its disk and 46% idle. It sent 19 Mbit/s in 3,200 packets/s, and wrote 4.7 MB/s. The nodes took 29% of it, against 30% before.
The typical payment mostly waits for distance and for the next bundle.

**The last ones were last because of their machines.** Before, three leaders stayed on a machine that lost 60% of its time. In the final run, the slowest members changed their leader during the run,
or shared one machine with the third busiest payer and a busy payee, which had 10% idle time.

## The limits

"Healthy" is the worst 5 s window of payments whose payer and payee the fault did not touch. Each value is one run. The rates ran for 15 or 20 s.

| p99 | Before | 9b9bffce | 336868f7 | Final | Target |
|---|---|---|---|---|---|
| Healthy, when 99 members are cut off | 8.8 s | 3.6 s | 3.0 s | 3.5 s | 2 s |
| Healthy, when they return | 8.5 s | 4.3 s | 5.7 s | 7.0 s | 2 s |
| Healthy, while 20 members are down; when they return | | 0.8 s; 1.3 s | | | 1 s |
| The four busiest payers, when the machines of three vanish for 16 s | | 3.4 s | | | 2 s |
| The same four, when the disk of one drops to 30 operations/s | | 2.1 s | | | 2 s |
| A departure, a new key and five admissions | | 1.0 s | | | 2 s |
| An upgrade from 8f61887e at three firms per second, worst 10 s | | | | 22.7 s | 2 s |
| 99 attackers: `minority` | | 9.5 s | 4.0 s | | 2 s |
| `flood`; `delay`; `combined` | | | 2.6 s; 5.3 s; 5.6 s | | 2 s |
| `false-objections` | | | Not ready in 100 s | | 2 s |
| 20,000/s. 8f61887e: 1.4 s | | 7.5 s, after the cut | 2.4 s | 1.2, 0.6, 0.7 s | 1 s |
| 60,000/s. 8f61887e: 1.7, 24.4 s | | 1.0 s | 4.3 s | 4.5, 20.1, 9.2 s | 2 s |
| 100,000/s. 8f61887e: 22.4 s | | 2.0 s | 15.7 s | 22.8, 16.1 s | 2 s |

In the run of `false-objections`, 160 nodes did not answer. That was probably the script, whose hosts each computed the start time.
With one start time, 002b69ee saved every payment on a fourth set of machines, in one run of 20 s per attack. The p99 was 2.1 s for `false-objections`, 2.0 s for `hidden-parents`, 4.3 s for `censor` and `equivocators`, 5.1 s for `half-locks` and 11.6 s for `invalid-shares`.
Not run: a site's power loss, a key replacement during an upgrade, the attacks `crash`, `stall` and `clock-errors`, and rates above 100,000/s.

## What stands in the way

- **A cut.** The healthy machines are only half busy during its first 4 s, so payments wait for timeouts.
- **A return.** The median healthy machine is 90% busy for 4 s. The network accepts 58,000 connections (174,000 before), and the healthy sites send 37,000 messages per second about pairs' registers.
  The p50 is normal after 12 s, but the p99 only after 20 s.
- **An upgrade.** The median machine is 60 to 90% busy and a tenth are saturated, with 5,000 connections per second. The p50 stays under 2 s, and the busiest payees wait longest.
  Version 9 is not active yet, so no leader leaves a starved machine. It is [no regression](upgrade-to-version-9.md#on-many-machines).
- **High rates.** The p50 stays under 0.9 s, and the result depends on the seed, which chooses the busiest payees. At 60,000/s, one seed gave 1.0 to 1.2 s in four runs, and another 20 s, or 24 s with 8f61887e.
  The cause was not traced. The busiest members' leaders run for under half of the time, and wait for a core for up to 1,000 ms per second. A feed has about 650 bytes of JSON per event, so the load machines' tunnels are suspects too.
- **A handover.** After one, a busy payee's payments waited for up to 5 s, probably for the receipts that its new leader had missed. So the limits for handovers must stay low.
- **CPU time.** [The profile is flat](../decisions/headroom.md). Each leader sends about 220 messages per second, half of them shards. An interval of 140 ms lowered the nodes' share from 29 to 25%, but raised the p99 from 543 to 611 ms.

**A wrong guess.** With one load machine, 100,000/s gave a p99 of 53 s, and 25 s with 8f61887e. It saved 33,000 payments/s, which is about what one tunnel carries. All later runs used workers, and "before" has no valid figure for the high rates.
