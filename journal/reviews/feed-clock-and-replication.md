# Independent test of the feed's totals, the interval clock and the requeue

A model that wrote none of these mechanisms tested them on real processes, with debug builds on one machine.

## Runs

| Test | Size | Result |
|---|---|---|
| `kupari fault-test`, seeds 7101 to 7103 | 80 faults each | Two passed. Seed 7101 reported `no_recovery`, as described below. |
| `history/record_under_overlapping_faults` | Seeds 7201 and 7202, and 0, 7203 and 7204 with `--both-copies` | Passed |
| Simulator | 300 seeds from 910,000 without the interval clock, and 200 from 920,000 with it | Passed |
| A separate consumer that follows the manual | Six runs, 138 faults and 55,170 accepted payments | No violation |
| Scheduled and expiring payments under libfaketime | Seven runs and 91 faults, with 2, 3, 4 and 7 members | None was paid early, expired early or stayed queued. None that was submitted after its expiry was paid. |

Only the last row and the 200 seeds had the interval clock. No memory snapshot was tested on real processes.

The consumer credited the increase of `total_minor`, returned to a random older cursor after 410, and resubmitted on `member.restarted`.
Members had one to three nodes. The faults were cold starts, volume snapshots, plain copies and wipes, also of a payer and its payee together.
Two runs began with an upgrade from data version 7, and one from 0.1.0. The credited amounts had to equal the balances and agree between payer and payee.
No accepted payment could be missing, no failed id paid, and no id paid twice.

The clock runs gave max(1, f) sources offsets of 0.9 s to 49 hours in either direction, during restarts, pauses, partitions and ledger outages.

## Findings

- **Fixed: a paid id had the status `cancelled`.** Under data version 7, a member paid an id and lost its disk, and a cancellation of that id got 503.
  After an upgrade and a second disk loss, a retry and a cancellation both got 200 with `cancelled`. The backed-up hash had no uncertainty marker, and so counted as certain.
  Version 8 now hashes cancellations with another code, and the same steps give `possible_duplicate` and 409.
- **Fixed: a sibling answered 404 during a requeue.** Only the requeueing node knew of it. Every replication message now carries that fact, and the leader answers 503
  for an unknown id until no node reports it (`known/sibling_lookup_before_requeue_gets_404`).
- **Open: `kupari fault-test` reports a loss that the fault model allows.** With seed 7101, a member saved 19 payments to a payee that was cut off, and was wiped
  about 0.3 s after the partition ended. Both feeds had the right sum, but nobody had the ids. Searches then got 503, as documented, and the test never reconciles.

## Changed fault tests

| Test | Verdict |
|---|---|
| `record_under_overlapping_faults`, `fault_injector.py` | A refill from the mirror had replaced `kupari ledger restore` under load. The case `--both-copies` restores it. Only that case allows the earlier gap in statement numbers. |
| `releases_debited_twice --lost-settlements` | The mirror repaired the deleted files, so the fault no longer occurred. It now deletes both copies. |
| `omitted_receipt_outside_range` | It passed because the manual now calls a range's sequence numbers hints. The original check is back as an expected failure, with its known issue. |
| `old_deposits_credited_twice`, `unnoticed_rollback_loses_queue`, the simulator's `feeds.rs` | They have the same faults, and check the new rules for clients exactly. |
| `corrupt_history_entry_erases_queue`, `wait_until_ready` | They are stricter. |
| `discarded_log_revives_finished_payment` | It still rejects any revival. `--scheduled-withdrawal` now expects a visible refusal instead of a held payment. |
| The replica tests' checker | Only the tests of memory snapshots enable its exception. |
| The relay test | It has more Byzantine relays, and the same assertions. |
| The status test | It checks a lasting reason, and the simulator checks the transient one. |
