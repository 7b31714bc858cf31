# Nodes that fail only partly, and nodes that exist twice

## Problem

Heartbeats showed only that a node's protocol thread ran. A leader that had lost its uplink or its ledger kept leading until somebody killed it. One slow disk
in a pair meant 2 to 15 s of finality for as long as it lasted. A copied machine made a pair lose 123 of 229 acknowledged payments.

## Fitness

| Option | Why not, or why |
|---|---|
| A leader steps down at fixed thresholds | In an outage of the network or the ledger, or on a busy machine, every member would elect all the time. |
| One score from weighted measures | The weights have no meaning, and small differences would move the leadership. |
| A node is impaired where a sibling is clearly better, and the worst impairment decides | Chosen. It also replaces the rule that a node goes silent after a write of 10 s. |

Each measure must be independent of the role, or the new leader inherits the symptom and hands back:

- Writes are timed on a clock that advances at most 50 ms per step. A leader with long steps would otherwise seem to have a slow disk.
- The uplink is measured in ticks of pings, not in time, for the same reason.
- The length of a node's steps is no measure, because leaders do most of the work. A thread that stalls for less than the election timeout, again and again, is therefore not detected.

A follower has no links, so it dials only when the leader reports trouble. A leader that has never had a quorum waits 20 s before it asks, because
at the start of a network all 450 followers would dial at once. While any disk seems slow, idle nodes write empty entries, since one old sample would otherwise decide.

With four members and an unoptimized build, in one run each, the first payment after the fault was final after 2.0 s when the leader lost its uplink, and after 2.1 s when a pair's
follower took 2 s per sync. The next ones took 0.03 s. Twenty members under 3,000 payments/s, on 32 cores with a load average of 146, changed no leader in 45 s.

## Duplicates

The newest link used to replace the older one, so a copy and its original took turns. Refusing the newcomer is not enough to name it: after a power loss
the newcomer is the real node, and the old link is dead but still open. A newcomer is a duplicate only if the connected process is heard from 2 s after the
newcomer appeared. It is told inside TLS, and believes one sibling or f + 1 members.

We first assumed that the sibling would always meet the copy. But only the lower replica dialed, so a copy of the higher one met only other members, and could
have locked the original out of them at its next failover. Now both dial, and the higher one's attempt is refused before TLS unless there is a conflict.
