# Independent record check of pipelining, format 3, departures and spending controls

A model that wrote none of the code recorded what clients sent and got back on devnets of 4 to 7 members, while nodes were killed, paused, cut off, wiped and restored.
The build pipelined 16 headers, and preceded the last changes of the pace and of the daily limit's clock. No money was lost or paid twice.

| Promise | Evidence |
|---|---|
| The existing checkers | `kupari fault-test` with seeds 9101, 9102 and 9105, and the independent checker with seed 9201 |
| Exact feeds and settled balances, no slashing, valid receipts | Nine runs with faults, and about 780,000 ids |
| Limits, approvals, revocation, holds, atomicity and refund limits | Those runs, and directed cases |
| Leaving and eviction under faults, and the return of bonds | Those runs, and two directed ones |
| An upgrade of a loaded devnet of 70bcbd7 | Three runs |
| The id index | 800,000 ids, repeated after an upgrade, kills and restores |
| Incremental backups | Chains restore. Corrupt chains and foreign bases are refused. |

## Findings

1. **A wiped payer that pipelines loses the ids of pending batches.** Four of seven members were paused, 40 payments submitted, and the payer wiped. That lost ids in 7 of 20 runs, against 0 of 19 on 70bcbd7.
   With one pending batch, which is now the default, the same script lost none in 16 runs. The probable cause is a known issue, which must be fixed before pipelining is turned on.
2. **A valid refund got a permanent 400 after a restore,** while its original's payer was offline. It now gets 503.
3. **The rows of an atomic request failed with different statuses** during the recovery of ids, in 3 of 3 runs. None was paid. This is a known issue.
4. **A partial or changed repeat of an atomic request gets 200** with conflicts in its rows. This is a known issue.

Byzantine members, power loss, dissolution, owner keys, the expiry of tokens and the audit log's contents were not tried.

## A later finding

The scenario `cancellation_reports_unbacked_failure` missed its set-up once in CI. Its payer signs a batch while it is cut off, and loses its disks right after the partition heals.
That lost the batch's id in 15 of 30 runs, against none before the new submission rules. The remittances were sent once, into the partition, and the batch is now certified as soon as the links return.
A payer now resends them when the payee connects, and 20 of 20 runs kept the id. The scenario is unchanged.

## The cause of the first finding

The guess was that a payee stored only the remittances of its locks. That gap was real, and its test passes now, but with it closed the script still lost ids in 11 of 24 runs.
Logs showed a resumed payee that read three of the four remittances in its socket. Its answer to a ping failed, because the payer was dead, and that error closed the link with the rest unread.
A link now reads to the end after a reset, and the script lost no id in 30 runs with a window of 16.
