# One black-box checker

## The problem

Each independent check of release 0.1.0 wrote its own checker and threw it away. The project's own checker saw only what the benchmark's
clients do, which is to submit and to read the feed. So nothing in the test suite could see a wrong cancellation, a stale read, or a
statement that disagrees with the feed, and nothing checked the promises across the loss of all of a member's disks.

## Design

The promises were listed from what members require and what the manual says, not from the code.

| Option | Result |
|---|---|
| Add the new calls to the benchmark's history | Rejected. Its records are small and flat because an hour has 21.6 million payments, and these checks need whole answers. |
| A second checker | Rejected. Duplicates, order, balances and settlement would be checked twice. |
| A detailed transcript that is reduced to the benchmark's history | Chosen. The existing checks run on the reduction, and only the new promises have new code. |

The reduction is also the one place that says what a rollback excuses: it drops the unsaved answers given between a backup and its
restore. Each amount encodes its payment's index and variant, so a payment is recognized even if both parties have lost its id.

The clients have their own JSON types, and let the binary under test create the devnet. That is what lets them test release 0.1.0.

## What it finds in release 0.1.0

All runs had four members, on a shared and busy 32-core machine.

| Run | Violations |
|---|---|
| 15 faults, one of each kind | 157 payments made after a cancellation got 404 or another denial; 8 regressions of a status, among them a payment that a feed had reported and that then read as unknown; 632 balances that differ from the feed, starting with the first deposit |
| 40 kills, pauses and cuts | The first and the last of those, and 2 reads that ended the feed before an event that another node had served |
| 30 stalls on two cores, with one member's protocol threads delayed | 5 ids paid twice |

The double payment was the hardest, and the first guesses were wrong. SIGSTOP with two repeats per id did not find it in 60 stalls. Nor did
171,000 repeats in flight, nor those with `strace` delaying the protocol thread on 32 cores. It appeared with both that delay and two cores:

```sh
taskset -c 0,1 kupari fault-test --directory DIR --seed 5 --replicas 3 --clients 1 --faults stall-node --fault-count 30 --binary OLD &
taskset -c 0,1 strace -q -o /dev/null -e trace=writev -e inject=writev:delay_exit=25ms:when=1+7 -p PID   # each node of member 0
```

The fixed code passed 50 stalls under the same conditions. So a default run is weak against races within one step of a node, which the
simulator's stalls cover.

## Where the test itself was wrong

- After a member had lost some ids for good, clients tried for ever to cancel ids that it had never received. The manual says that this gets
  503. They now sometimes submit again, after which the cancellation has a definite answer.
- It erased a second member's disks two seconds after a first rollback, because every node was ready. The first member still abstained, so
  two of four counted as faulty, and the second could not pay again without an operator. The test now waits for the end of the abstention.
  Operators can make the same mistake: ready does not mean that a member votes again.
