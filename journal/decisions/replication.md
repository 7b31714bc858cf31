# Replication between a member's nodes

## Problem

A member must never sign two headers at one index, although any of its nodes may come back with an
old or empty disk and cannot tell. Two-node members must survive the loss of one node.

## Why not openraft

The plan was to start from a Raft library. The docs of openraft 0.10.2 rule that out for this fault
model. Its FAQ says that wiping one node "will panic the leader" unless `allow_log_reversion` is set,
that the option "adds no safety check", and gives our exact case as one that loses data: with voters
A, B and C, an entry on A and B is lost if A is erased and B is unavailable. Its own remedy, a new
node id, needs somebody to know that the disk is old.

Vouching changes who may vote and whose acknowledgement counts, and a pair's takeover changes the
quorum without a quorum. Those are the core of a Raft library, not its extension points. The seeded
simulator also needs a core without tasks or timers. We did not build or measure an openraft variant.

## Decisions

| Decision | Reason |
|---|---|
| Promises are in memory only | A disk that may be old cannot hold a promise. A stored vote would cost a sync and prove nothing. |
| Ballots with a nonce, no `voted_for` | After a restore a term number can repeat. A whole term cannot. |
| Pre-votes name the winner | Every node computes the same winner from the same states, so there are no randomized timeouts or split votes. A pre-vote counts only if messages flow both ways, or a node that can only send would block the others. |
| A candidate promises its term only on winning | A failed candidacy would otherwise depose a working leader. |
| A takeover starts a new term | The term carries the new epoch, so it outranks whatever the excluded node holds, whatever the clocks say. |
| A pair's election needs both votes, unless one node is solo | Otherwise the excluded node could write a higher term to its own disk and win the next recovery. |
| The clock counts running time only | After starvation, heartbeats may be waiting in the socket. |
| A node with a hung disk goes silent | That reuses the failover path for leaders and followers alike. |
| A mismatch reports the last and the committed position | The leader finds the resume point, or the need for a snapshot, in one exchange. |

## Holes in the first design

1. **"A node that voted in this term needs no round" is unsafe as stated.** Node 2 votes for node 0,
   and the vote is delayed. Nodes 1 and 2 commit in a later term. Node 1 restarts empty and votes for
   node 0 too. Node 0 has all votes, vouches for node 1 and commits over the later term. The candidate
   now fixes its voters' boot ids before it asks. Tests: `finds_bug_without_voters_fixed_at_start`,
   `delayed_vote_and_a_later_boots_vote_do_not_vouch_for_that_boot`.
2. **"Non-empty disk" is not enough for restarting alone.** The named node starts empty, receives part
   of its sibling's log, loses the sibling and would recover from that part. Now the log must come
   from its disk or have been vouched for. Test:
   `solo_node_does_not_rebind_with_a_partial_copy_of_its_siblings_log`.
3. **Emptying a follower's log must change its boot id.** Otherwise the leader's earlier offer to
   vouch, for a lower index than the follower has since acknowledged, would apply to the empty log.
4. **A delayed snapshot could move a follower backwards**, and the state machine would take that for
   divergence and erase the disk. Found by reading, not by the random test. Test:
   `delayed_install_never_moves_a_follower_backwards`.
5. **The recovery flag must outlive the term.** A recovery's winner is vouched, so the next election
   may be an ordinary one before the skip is certified. Its skip uses no sequence numbers, and the next
   batch overlaps a forgotten one. The state machine keeps the flag until a fresh skip is certified.
   Test: `finds_bug_without_recovery_survives_failover`.

Scripted tests also found two delays. A voter's backoff was not cleared when it got a leader, which
added up to 500 ms to a quick second failover. A repeated snapshot request freed the entries that the
first snapshot needed, which under load could repeat forever.

## The skip after every election

A backup can hold a sealed, uncommitted batch that the live member replaced by another. The model
confirms both halves of the remedy: without the skip after an ordinary failover, or without lock
reports before a restored batch is signed, an honest member becomes slashable. With both it does not,
within the model's bounds.

The argument needs certificates to be unique, and a restored payer has forgotten its own lock. Among
four members, one more member that endorses both branches breaks it
(`restored_payer_is_slashable_beyond_the_fault_bound`). Leaving the payer's own endorsement out of its
recovery skip's certificate should close that, but four members would then all have to be up. We did
not try it.

## What the tests showed

The random test ran 21,000 seeds of 90 simulated seconds for each of three configurations without a
violation. With only one node of three losing disks, 12.7 million entries were committed and none lost.

Two early failures corrected the checker's idea of "kept its disk". A backup that happens to contain
an entry, but not the later-term entry that committed it, is an old disk. And a disk from an abandoned
history is erased before it is refilled, so it stops counting; an atomic replacement of both history
and log would remove that limit.

To test the tests, we removed 15 conditions from the real code, one at a time. The suite caught 10,
and the random test alone only 5 of those: it rarely builds a deposed leader next to a restarted node.
One of the other five was redundant and is deleted. Four now have scripted tests.

The pair model first had 55 million states and took 70 s. Committing at the earliest possible step,
dropping requests that the ledger must refuse, and not abandoning candidacies without votes left
3.4 million states and 3 s for all models, with every guard's bug still found.
