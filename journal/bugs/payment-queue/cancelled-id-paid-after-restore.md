# A retry paid a cancelled id after a restore

Two models found it, one that checked recorded histories and one that reproduced documented limits. A payment was accepted and cancelled
after a backup, the member was restored, and a delayed retry was paid.

## Cause

The backup of failed ids was best effort in four ways, and each was enough:

- Eight custodians kept the hashes in memory, so a restart of the network erased them.
- A hash was sent once and never acknowledged, so a cancellation before a handover reached nobody.
- The returned hashes were in the leader's memory, and a new leader accepted payments before it had them again.
- The 4,097th failure displaced the first, and nothing showed that.

## Fix

The hashes are a log in the replicated state, of the owner and of every other member. A cancellation is answered once q - 1 others have
committed its entry. The copies come back in the lock reports, of which a recovery needs q - 1 anyway, so recovery has no new wait. The
owner authenticates the whole retained window and its position. So it can tell that entries were dropped, and then holds every payment until
an operator reconciles. `leader/failure_backup.rs` has the argument.

| Option | Why not |
|---|---|
| Keep eight custodians, and wait for them | Eight absent or dishonest members of 300 would stop a member's cancellations, or lose them. |
| Answer 200 without a quorum, and send the hash later | "Stopped at time t" and "cut off at t, cancelled, lost its disks" leave the same disks and peers. The member would have to hold every new payment after every rollback. |
| Send every failure to everybody | That is n^2 messages per round when all members have refusals. |

Refusals and expiries still wait for nobody. One that happens without links, and is followed by a loss of all disks, is forgotten.

## Cost

- Without a quorum, a cancellation takes effect but gets 503.
- A cancellation takes one more round trip and one sync at each other member. Concurrent ones share them.
- The state grows by 8 bytes per failure of any member, up to 8 MiB with 256 members and 32 KiB per member beyond.
- A member that loses more failures than the others keep needs an operator.
- Every member learns how many of another's payments fail.

## Tests

`cancellation_survives_a_restore_a_network_restart_and_a_confirmation`, the unit tests of `leader/failure_backup` and `message/failures.rs`,
and the four scenarios that first showed it.

Its scenarios include `history/cancellation_before_handover`, `history/retry_at_failover_after_restore` and `known/restore_forgets_cancelled_id`.
