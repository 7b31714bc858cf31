# The other members are a pair's third vote

## Problem

Half the members run two nodes, and only the ledger could say which of the two may go on alone. With 30 s blocks, a member that lost
a node paid again after 31 s. Just after a rolling restart it took 60 s, or an operator: the request to write alone, which the restart had
triggered, was still queued and then named the dead node. The survivor also acknowledged cancellations from one disk, and the member paid
them if that disk was lost.

## Options

| Option | Result |
|---|---|
| The pair's own chain arbitrates: whoever gets a header certified leads | Rejected in an earlier model. A restored node pays a cancelled payment while its sibling's disk is intact. |
| A register in each witness's replicated log | Far less code, but a witness then needs a leader. When over a third of the members lose a node at once, nobody can take over. |
| The same, with the ledger alone as the fallback | Unsafe, because a claim through the witnesses never reads the ledger. Making it read would make every failover depend on the ledger. |
| The claimant calls every node of every member | No forwarding between a witness's nodes, but 750 handshakes. A node that loses its disk between its own reply and its sibling's also breaks the quorum intersection. |
| A register beside the log, reached through one node per member | Chosen. |

Only the first was modelled. The other three were rejected by reasoning.

## Links

The first plan had every follower keep links to all other members, so that a failover needs no handshakes. At 300 members that is 134,000
connections on top of 45,000, each with pings, and 450 new handshakes whenever any leader changes. The released three-node failover already did
its 299 handshakes in 0.5 s, so we dial on demand instead. A link now announces whether each end leads. A claimant therefore connects without taking its
member's traffic, and keeps the same links when it wins. We did not build or measure standing links.

## Result

At 300 members and 6,000 payments/s on one machine, a pair whose leader is killed pays again after 2.2 to 2.4 s instead of 31 s. Its slowest payment takes 2.4 to 2.6 s.
That misses the goal of 1 s. The node endorses after about 1 s, which is 0.4 s later than with three nodes. The rest is certificates in a row: the pending batch,
the opening header, and the next batch.

The largest search of the model, with partial quorums, gossip and an election, passed 48 million states.

## What differs from the first model

- **Elections within a ballot.** Two voters that have proposed nothing elect a leader without the register. A healed link, or a handover by a node without an
  uplink, then needs no witness.
- **Positions are compared by order.** A compacted log cannot say whether it contains a position.
- **Both paths run at once.** A claim that has gone to the ledger still finishes as soon as its quorum becomes complete. So the fallback can start after 500 ms
  without costing a block on a busy machine.
- **A node without an uplink claims through its sibling.** Otherwise a restart of the healthy node would stop the member.
- **Generations play no part.** The committee is fixed, so a seal does not change the witnesses. The model has a change of committee, and shows the two rules
  that one would need: the seal carries the record, and claims end with their committee.
- **A witness that lost its disks keeps answering.** It cannot tell that from a first start, and with four members its silence would cost every pair a block.
  Each pair's leader sends its record again on connecting. Until then the witness counts toward f.

## Wrong guesses

- We first made a voter a learner as soon as it saw a record that excluded it. The model found a race without a winner in eight steps: each node sees
  only the other's record. A node now stays a voter, and counts its own record among those it knows.
- The rule that a voter may retry only a *takeover* record of its own has no counterexample at three claims and one restart, now that a joint
  recovery promises its ballot. It stays, because we could not search partial quorums that deep.
- All nodes first let a handover's successor win ties. A random test found three nodes that each waited for another, because one had a stale successor.
- We assumed that retries were cheap. With half of a machine's cores busy, 300 members never finished starting: each node of a pair sent 900 messages per second,
  and late heartbeats caused new claims and handshakes. Requests, claims and pings now back off, late heartbeats lengthen the timeouts, and a node that is still
  connecting does not ask its siblings to dial too.

## Answers from one disk

A sole writer's answer that shows its queue waits until a later header is certified. Delaying the *reading* does not work under load, because the committed state
then always has newer changes. So the answer is built at once and held. Members with one node do not wait: for them the loss of the disk is the loss of all
disks, and waiting would stop them from accepting or cancelling during an outage of the network.

## Three nodes with one down

A voter and a restarted node could never continue, because the restarted one may have committed with the third and lost that with its disk. Now the two
promise each other not to count the third, and can then refill each other. The promise has a cost: the third, if it was only cut off, can no longer help to replace
one of them. So they make it when the third refuses connections, and after mere silence only once 60 s have passed.

This case is not safe, and still waits for the missing node: the leader dies, and the second node restarts before it has agreed on an exclusion with the third.
The third may lag, and the second cannot prove that its disk is the one with which it acknowledged the missing writes. The survivors cannot tell that run from
one in which a cancellation is lost.

The model refuted the first version in 22 steps. A node voted for the excluded one, restarted, was promoted under the exclusion, and so forgot its vote. A vote
from a node that has led since the candidacy began no longer counts. With that, 3.5 million states pass, and each of six mutations fails.
