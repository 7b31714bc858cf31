# Review of pipelining, membership changes, redemptions and light accounts

A model that wrote none of this code tested it as a client and an operator, with debug builds on loopback devnets of 4 to 7 members and 500 ms blocks.
It also read the changes to existing fault tests and checkers from `d21c7b25` to `35d314fa`. The light node was tested at `542babdb`, which was not merged then.

No run paid an id twice, paid one after a reported cancellation, lost saved money or slashed a member. Ids were lost in findings 2, 3 and 5, and in one run whose payees were killed.

## Method

Temporary Python clients, which are not in the repository, recorded every request and answer. They submitted, repeated and cancelled payments on random nodes.
After each rollback and at the end, they submitted the earlier ids again, and confirmed the held ones. The record was compared with these promises:

| Page | Promise |
|---|---|
| [Integration](../../docs/integrating.md), [recovery](../../docs/recovery.md) | An id is paid at most once, and never after a reported failure. A saved payment arrives. A payer that loses every disk gets its ids back. |
| [API](../../docs/api.md) | Feeds are ordered, have exact totals, and agree between nodes. Saved and settled balances equal the clients' sums. |
| [Membership](../../docs/membership.md) | An admitted member can pay at once. Receipts and backups from before a key replacement stay valid. No honest member is slashed. |
| [Replication](../../internals/replication.md#voting-before-the-history-is-copied) | A node without the whole history never treats an old id as new. The loss of one more disk is no rollback. |
| [Ledger](../../docs/ledger.md#wallets) | A redemption needs the owner and the issuer, and executes once for each member and id. |
| [Light accounts](../decisions/light-accounts-rules.md) | The first two rows hold with lost, restored and copied disks. An account can spend what it has received. |

## Runs

| Subject | Commit | Faults | Payment ids | Result |
|---|---|---|---|---|
| `kupari fault-test`, seeds 90101, 90104, 90105 | `88aa1957`, `cce91f7c`, `35d314fa` | 26, 48 and 24 of the default kinds | 4,472, 9,097 and 4,015 | No violation |
| The same with membership changes and rollbacks, seed 90102 | `88aa1957`, `cce91f7c` | 23 and 24 | 10,278 and 6,120 | Finding 1, and no violation after its fix |
| Payers with pending batches and no quorum | `88aa1957`, `cce91f7c` | 18 restarts, wipes, restores and freezes of the payer | 127,537 | Finding 2, and one loss of ids after four payees were also killed |
| Key replacement and admission, for pairs and trios | `88aa1957`, `cce91f7c` | 20 replacements and 4 admissions, with kills, pauses, partitions, an offline member, old backups and a wiped ledger | 60,725 | Finding 1 |
| A wiped node of a trio | `88aa1957` | 14 faults while over 85% of the history was missing: a killed, wiped or lost leader, a killed or lost third node, a restart of all | 288,269 | No violation, and no rollback |
| Redemptions | `88aa1957` | 5 kills and wipes of the ledger or its mirror, then a restore without either disk | 239 redemptions in 964 commands | Exact wallets. Another amount, a former owner key and an overdraft were refused. |
| Three light accounts, one without a deposit | `542babdb` | Offline, wiped and copied disks, four concurrent clones, a wiped member, a key replacement | 44,805 in four completely checked runs | Findings 3 to 7 |

The runs did not confirm that a payer's window had all 16 batches. It had 0 to 72 pending payments at the fault.

## Findings

| | Trigger and effect | State |
|---|---|---|
| 1 | A member that had been rolled back since the last handover abstained on every member admitted later. With two such members of four, or one and an offline member, the new member could not pay. | Fixed in `af395502`. The reproduction and seed 90102 then passed. |
| 2 | Pause four of seven members while a payer has pending batches. Freeze its key, wipe it, resume the four, and replace the key. A paused payee can lack the ids of a sealed batch. The money arrives as a missing range, and the payer refuses payments that fit that sum until it is reconciled. | Open, without a test: 2 of 7 tries at `cce91f7c`, and 2 of 20 at `35d314fa`. The payee may close the frozen key's link before it has read it, which was not confirmed. The fault model's entry covers only a link that is down. |
| 3 | Kill all members under load, restart them, and later wipe a light node. It waits for an archive until an operator gives up its ids. Archives sync once a second, so all of them can lack the same batch. | 2 of 2 tries. Fixed in `35e92d70` by [acknowledgements](../decisions/light-archives.md). |
| 4 | After one of four members is wiped, light payments stall for 3 to 22 s at a time, while members pay normally. That member sent 478 refusals in 36 s. By the code, only a light node's skip names a later block, so the abstention lasts for its session. | 2 of 2 tries. Fixed in `35e92d70`: every header names a recent block. |
| 5 | After a member replaced its key, 55 payments of one light payer were missing from its feed, and stayed in `unreported_minor` until the run ended. By the code, the new key cannot decrypt texts that were encrypted for the old one, and later payments wait behind those. | One of three payers in one run. Fixed in `35e92d70`: a new key wraps the earlier exchange keys. |
| 6 | `kupari receipt verify` rejects served receipts with "payer does not match proof" or the same for the payee. Every sampled receipt of a network without light accounts verified. | 18 to 23 of 30 sampled receipts in each run. Fixed in `753f2986`: the proof has the ledger's records. |
| 7 | `kupari restore` fails on a light node with "Is a directory", because it loads an address book that such a node lacks. | Fixed in `35e92d70` |
| 8 | `119e4a73` left the simulator uncompilable. | Fixed in `04d2d4ab` |

A restored queue showed a cancelled id as held, as documented. Later runs confirmed and released 60 such ids, and none was paid.
As documented too, a wiped member gets no ids back from light accounts. It answered 436 retries of saved payments with `refused` as `possible_duplicate`.

## Changed tests

The verdicts come from reading. Changes that only follow a renamed type or a new argument are omitted, and new test files were not reviewed.

| Change | Verdict |
|---|---|
| The devnet's checker lets a pending payment get a higher sequence number after a seal. | Justified by [seals](../../internals/seals.md). A new test shows that it needs both the seal and the status. |
| It accepts a range for a closed account's balance, and subtracts the bonds of admitted members. | Justified, and unchanged for other accounts. The bond comes from the ledger's answer, so a wrong opening bond would pass. |
| `check_recovery` needs each send queue to be empty in one of ten samples of the last second, instead of at its end. | Justified, because periodic messages continue. The deadline is the same, but a backlog that returns within that second would pass. It now runs with windows of 1 and 16, which is stricter. |
| The load tests and `window.rs` use the default window, which is now 16. | As strict for the default. The latency limits are unchanged, and random seeds still draw windows of 1 and 3. |
| The simulator accepts a witness quorum of any earlier committee. | Weaker after a handover: a claim that only a retired committee witnessed afterwards would pass. It should be limited to claims from before that handover's end. |
| It accepts the omission of any pending payment whose number a seal skipped. | Justified for a frozen key, but it applies to all payers. The checks for duplicates and lost payments remain. |
| It skips lone settlement for a frozen key, and wipes no disk beside a node with a partial history. | Justified by the manual. |
| Its client accepts `UnverifiableRepeat`, `PayeeClosed`, `InvalidPayee` for a new member, and a conflict for a whole atomic request. | Justified. `UnverifiableRepeat` is accepted even without a rollback, and the atomic `PayeeClosed` without a closed payee, which is wider than needed. |
| A light account need not progress while abstainers leave no quorum. | It exempts a listed known issue. It does not cover finding 4, because the simulator's light accounts name recent blocks and the light node's payments do not. |
| The relay tests count repair shards, expect one exact count, and forbid direct notices. | Stricter. |
| The requeue, token, crashed aggregator and locked prefix tests are no longer expected failures. | Stricter, with the same limits or more assertions. |
| `payer_keeps_the_ids_that_no_other_member_received` and the unfilled third disk moved to the fault model. | The tests are unchanged, and neither fault is fixed. |
| A lookup beside a damaged block needs one of eight ids to succeed, instead of one fixed id. | Weaker, but justified by collisions of 6-bit fingerprints. A read of the whole entry would still fail it. |
| The lists of objections and the ledger's request bodies have higher limits. | They follow the product's new limits, and the rejection above each is still tested. |
| Process tests and scenarios set `allow_closed_payee`, and the scenarios' client does so after a 409. | Justified by the documented change. Scenarios cannot notice a wrong `payee_closed`, but the simulator can. |
| Two tests of alert metrics exempt `kupari_upgrade_deadline_seconds`. | Justified, because that gauge is conditional. |
| The light accounts' catch-up test applies its timeout to each step. | Weaker in time only. It still fails without progress. |

## Not tried

- Format activation and rolling upgrades, the token lease, node count changes, departures of paying members, and offline signing other than for redemptions.
- Byzantine members, stolen keys, power loss, several machines, relayed bundles at scale, and release builds.
- A light node restored with `kupari restore`, its closing and withdrawals, and archive eviction. That no light account was slashed was checked only by a final payment.
