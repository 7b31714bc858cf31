# Suspicions about an old witness and about retained memory

Models raised these by reading the code, and another examined them.

| Suspicion | Verdict | Evidence |
|---|---|---|
| A pair's old disk that says that it wrote alone replies as a witness before it has merged, so a stale node takes over | It may reply, but no takeover followed. The member counts toward f, as `witness.rs` states. | On real processes, such a witness was reverted to a volume snapshot or restored, with its sibling and another member down. In a third run all three were restored. The stale node waited for 20 s each time, and the sole writer resumed with its payment. |
| Locks on an account that a fork has closed are never released | True unless a certificate decides them, and a limit. Either branch may still be certified. A payer leaves at most 0.8 MB, once, and loses its bond. | `payees_of_a_forked_window_claim_one_after_the_other` checks both. 99 such payers add 78 MB to a snapshot, which was not run, but [104 MB install](../bugs/replication/snapshot-never-installs.md) over a slow link. |
| Unread updates exhaust the ledger's memory at 300 members | [Fixed](../bugs/ledger/readers-exhaust-ledger.md) for one member, and bounded for many. | After 130 s the ledger had closed all 1,000 connections of `restore/unread_updates_hold_ledger_memory`. By calculation, an update with every accepted head has up to 1.25 MB. So a member can hold 40 MB, and 99 dishonest ones 4 GB. That was not run. |
