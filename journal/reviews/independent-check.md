# The independent check

The benchmark's checker and the simulator were written with the system, and share its blind spots. This check was written from
the promises and `docs/` by a model that wrote none of the code. It is a Python client that uses only the command
line, `devnet.json` and HTTP, and is kept outside the repository so that it stays independent.

CI runs a similar check of a record, by another model, as the scenario `history/record_under_overlapping_faults`.
With `--self-test`, its checker must detect 13 corruptions of the record. A review found two that it missed: a failure that only a read had shown could be paid after a
rollback, as in the checkers of the simulator and the fault test, and a rollback at any time excused two statement numbers. These exemptions are removed.

## What it checks

| Promise | Check on the clients' record |
|---|---|
| P1 | Every event that a payee once saw is in its final feed. Each saved payment is settled, and the ledger's balances and withdrawals equal the client's sums. |
| P2 | One payment per sequence number, in order at each payee; payer and payee agree on it. |
| P3 | The client's sums are never negative at the end. Funds are conserved in every sample of `/v1/accounts`. |
| P4 | Nothing submitted during a partition without a quorum arrives before it heals. No failed or queued payment arrives. |
| P5 | Only that one member's request settles. Cheaters are covered by the `ledger::` tests. |
| P6 | 30% of the calls go to all of a member's nodes at once, and every id is repeated at the end: each pays once. No acknowledged id gets 404, every funded payment finishes, and nobody is slashed. |
| API | A status moves one way across nodes, in real-time order. Feeds are identical on every node, and a cursor moves between random nodes without gap or repeat. The payer gets one event per outcome. Sampled receipts match their events and verify, and an altered one does not. Errors are problems, and retryable. |
| Interface | 134 checks of commands, fields, status codes and files, with 30-second default blocks. No deviation. |

The load is Zipf-distributed, on deposits so thin that roughly a tenth of the payments ends queued. Faults overlap, about one per second: kills,
pauses, wipes, old copies of data directories, whole members, the ledger, partitions of members, of one node and without a quorum,
and once the whole network. In a *disk loss* run one busy member also loses every disk. The checker reports each of 16 corruptions of a
passing record, and it failed on the code of finding 2.

## Runs

| Code | Members | Payments | Result |
|---|---|---|---|
| Before the fixes | 7, 7, 8, 13, 31 | 63,136 | Passed |
| Before, disk loss, no withdrawals by that member | 7, 10 | 13,653 | Passed |
| Before, disk loss | 10 (two members), 16, 10 | 29,052 | Failed: findings 2 and 3 |
| After the fixes (`c08e009`, and the same change before its rebase) | 7, 7, 31, 31 | 45,024 | Passed |
| The same, disk loss | 10, 10, 16 | 31,815 | Passed |

One more run failed because the client exceeded the documented 10,000 rows of a bulk call. The first disk loss checker demanded
every id back. That is impossible when the payee never got it, so it now demands the exact certified sum, and that nothing is paid
twice. Nobody else has reviewed that change. Two members that both lose their disks were not run again under load.

## Findings

1. **Nodes followed a ledger that was started from an old or empty directory**, as soon as it passed their height. That would revert
   spent deposits, slashings and node sets. Found by reading. Nodes now present the ledger's own signed view after an outage, which
   stops it, and ignore a block that reverts a stored one (`ledger::rollback`). The first version had a flaw that its test found:
   a view of the fork then stopped the *restored* ledger for good. Hence the earlier block wins, and `ignore_views_until_ms` exists.
2. **A retry paid twice after a loss of all disks**: every retried withdrawal, and any late retry of a payment whose payee lacked
   its id. Only retries that were already queued were refused. The manual admitted it and the simulator exempted it, but it breaks P6.
   Such payments are now refused until the operator reconciles the range, and the exemption is gone. The cost: until then, new payments
   to that payee that fit the lost sum are refused too. A time limit would have had no safe value.
3. **The manual said that `refused` means "never paid" and needs a new id.** For `possible_duplicate` that advice pays twice. Corrected.
4. **A closed account could stay in recovery.** In 4,430 simulator seeds at `c08e009`, seed 512 fails `Progress`. A member signs a
   header just as its account starts closing. The closing window ends with too little left to fund it, and no endorser ever accepts it. After
   a restart the member must finish that header first, so the payment stays pending and the payment API answers 503. No funds are lost.
   Such an account now finishes recovery without a skip, since it never seals a payment again. Replacing the header with a skip was
   rejected: a `pending` payment would have had to fail. It stays pending until a deposit funds it, and the simulator makes that deposit.
5. **Seed 1656 failed `Progress`, and the check was wrong.** It demanded a moment at which everything saved was settled, while two
   cheaters were still paying off a backlog. In that case only, honest members' payments are due at the same deadline as before, and
   the rest after the cheaters are stopped. A review found that the first version also deferred the feed and settlement checks of honest
   payers, so a cheater that delayed those for as long as it paid would have passed. They are due at the deadline again, and the seed passes.

`challenge --export`, `--evidence` with exported evidence, `challenge --config` with stored evidence and `receipt import` alone had no
test. All four worked (`ledger::evidence`). The lone survivor at 300 members is in [the manual](../../docs/ledger.md).

## After the last fixes

The check was repeated on `a7edd16`, the last change to the node: 7, 10 and 31 members, 27,534 payments, 134 interface checks. It passed.

## The second check

The queue, private metadata, the as-of balance, search, daily roll-ups, archiving, the history's encoding and shards came after the
first check. Another model, which wrote neither the code nor the first client, extended the client from `docs/`.

The first client had gaps of its own. It never judged the answer to a cancellation, deposited nothing during a run, rolled back only
single nodes, verified one receipt per node, and had mutations for 16 of its checks. Nothing showed that a case had occurred at all. Now a run
fails unless it has had each case, such as an expiry, an archived segment, a merged cut or a relayed bundle.

| Promise | Check on the clients' record |
|---|---|
| Idempotency | The id travels in the body or in `Idempotency-Key`. At most one response is not a replay. Another value of any of 11 fields gets 409 with that field. |
| Times | Nothing is signed before `process_after`, expires before `expires_at`, or is paid after it was seen queued past that time. `accepted_at` and the default expiry survive failover. |
| Priority | A trio and a pair without other income queue eight equal payments, and get a deposit for some. Exactly those of the highest priority are paid, numbered by acceptance. |
| Cancellation | A cancelled payment stays cancelled. One that got `not_cancellable` is not queued. |
| Balance | In every sample the equations hold, `saved_minor` - `unreported_minor` equals deposits plus the events up to `cursor`, and that cursor is not behind any event read earlier. |
| Alert | Its events alternate and are on the right side of their levels. `is_low` agrees with the feed at `cursor`. |
| Privacy | Markers in metadata are in no payee's event, search result or receipt, and in no file of another member or the ledger. Markers in memos are on no third party's disk. |
| Search | Paging across random nodes during faults omits nothing seen earlier. At the end each node lists exactly the clients' payments, and each filter selects what the client computes. |
| Statements | They add up, chain, and equal the ledger at their block. Each payment is in one, with the same number at both ends. Exports in three formats have the same bytes during faults and afterwards on every node. Days are their sums, also in a run whose clock crosses midnight. |
| Receipts | About 1,000 per run, fetched during the faults and after them, verify with every server stopped. Altered ones do not. |
| Storage | `verify` and `backup` succeed under load, and `restore` is one of the faults. `verify` finds a flipped bit. No node panics or repairs itself. |
| Rollback | Only a member that lost its disks reports `member.rolled_back`. Payments that were cancelled after the copy are held, though they are due. |
| Stale nodes | Each node is asked for its siblings' latest answers from just before it restarts or resumes. |
| Late details | A scripted run keeps a payer down for longer than the feed waits. Its details later reach search and receipts, and change no event, balance or export. |

Each of the 92 checks reports its own corruption of a passing record. Nodes archive at 1 MiB, and two thirds of the members retain only 8 KB
of batches, so that returning members merge cuts. With `max_direct_bytes = 0`, bundles travel as shards.

| Code | Members | Every disk lost by | Payments | Result |
|---|---|---|---|---|
| Before the fix | 7, 7, 7, 10 | One member in three runs | 15,946 | Finding 6. They were also too short to archive, so later runs fill the histories first. |
| Before the fix | 7, 7, 13 | One member in two runs | 56,886 | Passed |
| `5b60754` | 7, 7, 7, 10, 10, 10, 13, 16, 31 | One member in four runs, two in two | 168,265 | Passed |
| `77417d2` | 7, 7, 10, 13, 16, 31, 31, 31 | One member in four runs, two in one | 181,209 | Passed |
| `ed32e3b` | 7, 10, 13, 16, 31 | One member in two runs, two in one | 84,415 | Passed, with 245 checks of the interface and of late details |

The first attempt at the last row ended with a race in the client, before one run had a record. Its other runs passed, and all were
repeated with the same seeds after the client's fix.

6. **A cancellation got the permanent `not_cancellable` for a payment that was still queued**, with the text "the payment is queued; only
   a queued one can be cancelled". It happened when the payment was accepted between the cancellation and its response, and for payments
   held for recovery. A client would give up on a payment that it could still stop. Both now get the retryable 503. The race showed in one
   run of four, so the regression test uses the held payment, which takes the same branch. The check now also rejects that text.

Nobody else has reviewed three changes to the checker. The search listing of a member that lost its disks must include the payments that came
back without ids; the first version forgot them. A probe for 409 sometimes sent the original priority. And where payer and payee both lose their
disks, a payment's id cannot come back, so its retry must be refused and its amount must be in the pair's certified sum.

Not covered: Byzantine members, more than 31 members, loss of unsynced writes, skewed clocks, and faults of the archive's volume. The runs offer
200 to 300 payments/s, so bundles are small even as shards. camt.053 exports are only compared between nodes and over time.

## The third check

The earlier clients were lost, so a third model wrote a new one from the promises and `docs/`, without reading the code. It concentrates on
what they left out, and on the paths that were being optimized: full batches, idempotency, the history's index, the feed and catch-up.

A suite has eight runs and takes about three minutes on 12 shared cores. Each run has a Zipf load with some thin deposits, and overlapping faults:
kills and pauses of nodes and of members, a leader cut off, wipes, old copies and restored backups. Most nodes have `worker_threads`, and half of the
members archive. Then one member settles alone, running or from a stopped node's disk. All nodes restart, every id is sent again, and every node's feed is read.

| Run | Members | Payments | Adds |
|---|---|---|---|
| Bursts | 7 | 230,000 | Up to 50,000 payments at once, from one payer or to one payee, across failovers and a kill of all processes. Overlapping bulk calls go to all of a member's nodes, with repeated and conflicting rows. The largest batch had 32,768 payments |
| Absence | 10 | 135,000 | A payee misses 90,000 payments or more and merges a cut. Its leader and its main payer's leader are killed once it reports an incomplete feed |
| Faults, twice | 31 with shards; 8 | 65,000; 50,000 | Partitions with and without a quorum, the ledger, all processes at once |
| Disk loss, twice | 10; 7 | 60,000 | A busy member's disks are all wiped, or all rolled back, during a burst. In the rollback one payee was down, so some ids exist nowhere |
| Double spend | 13 | 30,000 | Four cheaters and `devnet double-spend`, under load |
| Twins | 10 | 15,000 | Two nodes of one member declare each other lost, and both pay across changing partitions |

| Promise | Check on the clients' record |
|---|---|
| P1, P5 | What a payer reported signed arrives with that sequence number. After the lone settlement the ledger equals the clients' sums. |
| P2 | Sequence numbers are unique and ordered, also a cheater's. One branch of the double spend arrives, and its payer is slashed. |
| P3 | No balance is negative, and every sample of the ledger adds up. |
| P4 | Nothing that was first sent without a quorum is saved before the heal. Nothing arrives that failed or that nobody sent. |
| P6 | An id is accepted once, keeps its fields, arrives once and has one outcome. Money without an id is covered by refused retries. No honest member is slashed. |
| API | Statuses move one way in real time. The live feed equals the stream and each node's feed. Balances match the feed at their cursor. Receipts, search and statements match the feed. Invalid rows get their codes and use no id. |

The 27 checks report all 36 corruptions of a passing record, and a run fails if one of its cases did not occur.

| Code | Runs | Payments | Faults | Result |
|---|---|---|---|---|
| `0268746` | 16 | 1,307,664 | 458 | Passed |
| `1877e89` | 16 | 1,297,912 | 476 | Passed |
| `98cef84` | 24 | 1,931,377 | 711 | Passed |
| `b032106` | 16 | 1,302,036 | 463 | Passed |
| `2d928f7` | 8 | 638,796 | 238 | Passed |
| `9448931`, after the last fixes, with new seeds | 8 | 679,205 | 256 | Passed |

Payees' clients read up to 52,468 payments in one second. The check found no defect. Earlier runs on `0268746` failed for five errors in
the check. Another model reviewed the last three corrections, which demand less, and agreed; the manual now states those behaviours.

- The last repeat of an id sometimes sent only the variant that had lost, so the sums omitted a withdrawal. It now sends every variant.
- Two runs funded every queued payment, so that case was missing. Each run now sends one that cannot be funded.
- It called `kupari settle` through the API of a trio's only running node, which answers 503. P5 is about a member, so all of its nodes now
  run. A single node settles with `--config`, which is checked too.
- It expected `malformed_body` for invalid UTF-8 in a string, and got `invalid_field`. The manual permits either.
- It demanded one `accepted_at` per id after a loss of all disks. A retry then waits as a new payment, with `replayed` false, until the payee's
  receipt replaces it with another `accepted_at`. Such a payment's answers before and after it has a sequence number are now compared apart in that field.

Not covered: the attacks of `kupari-byzantine`, which cannot run without the benchmark's client; more than 31 members; absences longer than about half a minute;
loss of unsynced writes; skewed clocks; TLS on the API; closing; and the second check's times, priority order, alerts and export formats. The twins need not be slashed,
so only `double-spend` tests fraud proofs. A member that loses its disks stays down for 10 s, which avoids the split locks that [the manual](../../docs/recovery.md#lost-disks) permits.
