# A second copy of the id before `saved`

## The problem

A payer reported `saved` with the certificate, when [only its own disks](../bugs/recovery/saved-ids-without-a-copy.md) might have the id and the texts.
The rule is now that another member has them on disk first.

## What counts as a copy

| Option | Verdict |
|---|---|
| The payee acknowledges the remittances, beside the certificate's round | It costs no time, but the payee may never get that batch's certificate, and a wiped payer has only its latest head. The texts would exist, and yield no receipt. Not built. |
| Every batch goes to three successors | It needs no message from payees, but triples every history, and has the same problem while the batch is pending. Not built. |
| **The payee acknowledges its committed receipt. If it does not, three other members store the receipt.** | Chosen. Either copy is complete, and a healthy network stores nothing twice. |

The copies are history entries. In the state, an hour of a busy payer's would be in every snapshot and in memory.

## Where the payment waits

The first version, whose commit was lost, left the state alone, and held each answer that showed an unacknowledged payment. A feed is ordered, so incoming events then waited behind the member's own. With one slow member per site, the p99 of all
others rose to 953 ms, where a test allows 350 ms. Holding answers also needed a 503 for lookups without a quorum, and a second call for each search.

Now the certified batch stays in the outbox, and a record moves it to the history. Clients see it as `pending`, as if the certificate were late, and no reader needs a case for it.

## Cost

`kupari-sim load --seconds 10 --members 100 --rate 2000`, and `--seconds 8` with 300 members at 6,000 payments/s. One run each, of seed 0, in simulated time. Times are p50 / p99 in ms.

| Until the payee's event | Before | Answers held | Batch held |
|---|---|---|---|
| 300 members, `uniform` | 220 / 299 | 234 / 333 | 219 / 299 |
| 100 members, `uniform` | 217 / 291 | 239 / 329 | 217 / 290 |
| 100 members, `far` | 248 / 559 | 288 / 683 | 246 / 415 |
| 100 members, `--shared-cores 16` | 129 / 193 | 131 / 192 | 130 / 204 |

The payer's own event was measured with a patched `load`, against `receipt_backup_count = 0`:

| Until the payer's event | Without the rule | With it |
|---|---|---|
| 100 members, `uniform` | 217 / 286 | 301 / 393 |
| 100 members, `far` | 232 / 390 | 405 / 815 |

That is the acknowledgement's way from the farthest payee, and the wait for a sync to share. In these runs the record waited up to a whole interval. It then waited a quarter, and [now a whole one again](headroom.md).
The modelled CPU time of 300 members rose from 38.9 to 39.3 cores. Nothing was measured on real machines at full size.

`new_leaders_of_the_busiest_payer_and_payee_catch_up_mostly_by_one_urgent_update` depends on the phase of the bundles. Its limit on updates held for one of eight seeds, with the rule and without it.
With its own seed it failed for waits of 0, 50 and 100% of an interval, and passed for 25%, which decided between those.

## What remains

- Metadata such as `listed_invoices` is in no receipt.
- An acknowledged id is lost if its payee is dishonest, or both parties lose their disks before the payee has fetched it again.
- A holder that leaves passes no copy on. The payer asks every former member that still runs.
- A history never shrinks. With 300 members, a dishonest one can [add 62 MiB per day](../bugs/recovery/copies-fill-successors-histories.md) to each.
