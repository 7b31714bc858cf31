# An independent review of the safety core and the ledger

A model that wrote none of the code read the endorsement rules, the seal, the watcher, the contract, the ledger's restore and access
control, the migration from 0.1.0, the holds, the backup of failed ids, the clocks and the witness register. At each rule it asked what
f Byzantine members could do, together with crashes and old disks. Each fault below has a test that failed before its fix.

## Faults

| Fault | Effect | Fix | Test |
|---|---|---|---|
| A payer closes in the block that ends a requested seal, and passes the ledger's header to members whose view is one block old. They endorse the next generation. | Released funds can be spent again, so a saved payment would never settle | Endorse only with a view in which the seal has ended | `seal_from_a_peer_lets_nobody_spend_released_funds` |
| A watcher submitted two payers' locks per block, in a fixed order. Sixteen members can start two seals in every block. | An accomplice's seal times out without its hidden payment | Oldest seal first | `stream_of_later_seals_*` |
| A member refused a reused sequence number without evidence, and an aggregator needs f + 1 such refusals. | With f members silent, one payer keeps failing the shared bundles | The refusal carries the released lock | `payer_that_reuses_a_sequence_number_*` |
| Large locks shared a member's three slots with its checkpoints and reports. | Byzantine payers keep an honest checkpoint out | A quota per kind | `locks_that_overflow_the_seal_lane_*` |
| A restored ledger repeated a seal under the same generation. | A late report ends a seal whose candidates are lost. A member with the header of a discarded block never takes the new one. | A new generation, which also follows any later head | The last three tests in the contract's `restore.rs` |
| Without a ledger block, timestamps took the upper median of 2f peers. | One of four members sets another's timestamps to `u64::MAX` | The lower median | `one_byzantine_peer_moves_no_timestamp_*` |
| A backed-up failure was masked, but not authenticated. | A custodian can turn `possible_duplicate` into a failure that means "never paid" | The fingerprint covers the failure | `custodian_cannot_change_a_failure` |
| A seal and later batches in one update gave the executed lock a wrong running total. | The feed sees a gap that does not exist | One pass over both | `executed_lock_keeps_its_total_*` |
| A pair's join ended once the record was stored. | The leader denies being the sole writer while committed entries are on one disk. Losing that disk would still be detected. | Wait for the sibling's disk | `leader_is_the_sole_writer_until_*` |

The first is a rule that the model had and the code lacked. The next three are limits and refusals that no model has. Random simulation
found only the last one, in one of about 4,900 runs.

Refusing a seal's header from peers, as the model does, would also have fixed the first. It was rejected because a member without a
ledger link could then not merge any cut that spends what a seal executed.

## What held, by reading

- Locks, floors and the window allow no two conflicting certificates. Every certified payment reaches a seal through any quorum of reports.
- A reservation covers each certified branch, also if a head ends it during the seal. Releases leave room for it.
- Sessions keep an honest payer from being slashed after a failover, a restore or the migration. A dropped skip is no evidence.
- A pending batch is saved or requeued correctly by one seal and by several. A recovery lasts until every forgotten header is decided.
- Abstention cannot end on a header that existed before the rollback.
- The ledger's certificate enters a cut only as a seal, and proves only headers that stay in the chain.
- A restore takes only views that the ledger signed, and no checkpoint below the matured cut. No subtraction in it can underflow.
- Witnesses cannot invent a ballot or a record. Held answers wait for a header that a seal cannot drop.
- Read credentials are bound to the network and to a recent challenge. Clients check the ledger's key or the system's roots.

## Limits that remain

- If a restore discards a block that ended a seal, and its holder stays away until the repeated seal ends, a payment that only the
  discarded seal executed never settles. Whoever holds a discarded block can also stop the ledger once.
- A witness that has lost every disk counts toward f until the pair's leader reconnects.
- A seal executed a payment to its own payer, which endorsers refuse. That has been [fixed](../bugs/seals-and-fraud/seal-pays-own-payer.md) since.

## Changes to earlier fault tests

| Change | Verdict |
|---|---|
| The bounds of a Byzantine payer's missing range were unchecked | Weaker: it left one scenario without its main assertion. Restored, except for a range that follows an omitted receipt, which a payee cannot detect. |
| Two shares at one index were allowed whenever their parents differed | Weaker. Now the earlier parent must conflict with a certificate. |
| The durability check believed a node that called itself the sole writer | Weaker. It now reads the witnesses' disks, and fails when a claim skips its store. |
| The replica tests drew from 34 faults instead of 24 in the same time | Weaker. The fault phase lasts 130 s instead of 90 s. |
| The forks in the last block of a closing window had become invalid headers | Weaker. A test with a valid fork is added. |
| An isolated leader of three no longer had to name its reason | Restored |
| Two cluster tests end an abstention with the operator's command. A pair without a quorum has no leader, and a sole writer then acknowledges nothing. | The design gives up this availability. |
| Closing tests expect executed locks instead of reserves, and two tests of a skip that frees a reserve are gone | As strict, with `certified_head_voids_the_candidates_*` |
| The property test allows a sealed payer larger totals than the certified ones | Needed. Unsealed payers and conservation stay exact. |
| The models of the takeover and the skip are gone, and so is the test of racing node sets | Replaced by `kupari-models` and a test of racing writer records |
| The simulator allows more rollbacks, and no longer excuses split locks or stranded batches | Stricter |
| Progress with f members down is not required of a payer that was rolled back | As before |
| One scenario accepts any refusal, and another a peer's cut instead of its bundle | Equivalent, given the checks that apply to every run |

No earlier seed was changed and no earlier safety limit raised. Some waits of the pair tests grew from three blocks to 10 s, because an
idle pair now waits 5 s before it claims; the takeover with a waiting client has 100 ms.

Two checks that are newer than 0.1.0 were narrowed and stay so. Send queues must drain only after the Byzantine members have stopped,
and the simulator times a failover to the certificate instead of the client's answer.
