# The scale cases of version 9

**Questions.** With two or three nodes per firm, and the formats of version 9:

1. Does one node settle an hour of peak load alone, while 20 firms are offline?
2. Is at most one of two conflicting payments saved across a partition, under that load?
3. Does every balance settle exactly across an upgrade from 0.8.0, under that load?
4. Do the new formats survive real power loss?
5. Do 300 members stay under 2 s over distance, also while many pairs write alone and send 16 copies instead of three?

The first three need about 20 idle cores for over an hour, which the development machine does not have while it builds and tests. One borrowed 32-core machine had too little disk for the hour.
So they ran on 24 four-core machines and an eight-core one for the ledger and the benchmark, without added delay and with an MTU of 60,000. The median host was 74 to 82% busy at 6,000 payments/s.
The fourth needs machines that drop unsynced writes, and the fifth the 100 machines of [the main job](where-the-time-goes.md#method). Except for the fifth, each figure is of one run.

## The hour

The nodes were those of c11329b1. `kupari soak` needs one host, so a private build changed three things in the devnet: it dropped that check, put the 25 members that the test kills, restarts or plays on the benchmark's machine,
and waited before the attack until no other machine's node listened. Those were killed from outside. Five fuzzing processes ran on the benchmark's machine at the lowest priority for 48 minutes.

All 23,130,000 payments were saved without a violation, and the ledger equalled the clients' sums for all 300 members. [The performance page](../../docs/performance.md#settling-an-hour-alone) has the figures.
The p99 of five minutes was 484 to 693 ms, except for minutes 50 to 55, with 2,033 ms. That period was not examined. Leaders on the busiest machines handed over a few times. No log had an error.

**What we had wrong.** The data directories took 163 GB, against 44 GB [in data version 6](one-hour.md). A short run had shown [9% more](cost-of-segments.md), but its directories were mostly logs.
On the 32-core machine, the histories of this test grew by 1.29 GB per minute over five minutes, and by 0.48 GB over two minutes with 0.8.0.
That is the price of the segments and of the copies for absent payees, each at three members with two or three nodes. We did not measure their shares. Nothing removes a copy once its payee has it.

## A double spend across a partition

The build was e703ae0d9. The partition lasted 20 s of an 80 s load, and the cheaters signed both payments in its middle.
One process plays all cheaters, and the machines allow it 20,000 open files. That is too few for 99 cheaters against 503 nodes, so one run has the full size, and the other the full share of cheaters.

| Members | Cheaters | Honest sides | Endorsements | Needed | Honest payments saved | Worst window's p99, s |
|---|---|---|---|---|---|---|
| 300 | 28 | 182, 90 | 210, 118 | 200 | 480,000 of 480,000 | 27.7 |
| 181 | 60 | 61, 60 | 121, 120 | 121 | 480,000 of 480,000 | 21.7 |

Both payers were slashed, and both runs settled without a violation. The worst windows include the payments that waited for the partition to end.

## The upgrade

A network of 8f61887e with 750 nodes and 2 s blocks carried one benchmark of 480 s. `devnet upgrade` of e703ae0d9 restarted one firm per second from second 30, and then the mirror and the ledger were restarted.
Version 9 was active at second 393, in all 752 data directories. All 2,880,000 payments were saved, and settled without a violation. No log had an error, a ban or an undecodable message.

The p50 was 377 ms and the p99 5.3 s. The worst window had 11.5 s, during the restarts. After them no window exceeded 1.6 s, also across the activation.

## Power loss

Ten members ran as 25 nodes on three machines, with the ledger and the mirror on two more, at 1,500 payments/s. Machines lost power alone, in turn while a sibling wrote alone, and all together, and restarted 2 to 15 s later without an operator.

| Build | Power losses of a machine | Saved | Violations, including settlement | Slowest payment, s |
|---|---|---|---|---|
| c11329b1 | 22 | 300,000 of 300,000 | 0 | 7.4 |
| e703ae0d9 | 18 | 225,000 of 225,000 | 0 | 8.1 |
