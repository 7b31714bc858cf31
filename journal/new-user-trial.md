# Trying the product from its manual

## Method

A model that had written none of the product did three jobs from the README and `docs/`, with a release binary.

- **Integration engineer:** both examples of the API page, invalid requests, expiry, TLS, and revoking a token.
- **Treasurer:** payment runs from CSV and pain.001, search, a withdrawal, statements, and checking a receipt offline.
- **Operator:** founding a network of four one-node members by hand, `status` without a quorum or a ledger, a deposit,
  settling from a data directory, backup and restore, SIGTERM, and an unknown format version.

Every job could be finished. The console, a real systemd and a real Prometheus were not part of the trial.

## What went wrong

| Problem | Change |
|---|---|
| `kupari pay` queues an unfunded payment for 24 hours, and no command could cancel it | `kupari cancel` |
| Reconciling after a loss of all disks needed curl, and `status` said "see unrecovered" without showing it | `kupari reconcile`, the ranges in `status`, and a runbook entry that the runbook test runs |
| A node that had never reached the ledger said that its block was "1799332370 intervals old" | It says that it has no block |
| OpenSSL's default self-signed certificate works with curl, but the commands fail with `CaUsedAsEndEntity` | The API page has a command that makes a usable one |
| A spreadsheet's total row gave `payee "" is not a member` | The message names the row |
| `genesis register --deposit` takes minor units, while `deposit --amount` takes decimals | The help says so |
| The manual's only token has the `pay` scope, with which `withdraw` and `settle` fail | The installation steps name the scope |
| `backup` needs an existing parent directory; `--since` refuses a date alone; `+02:00` in a URL becomes a space; `KUPARI_DEVNET` does not apply to `pay` | Documented |

Not changed:

- `config check` takes only a node's file, and reports an unknown field for the ledger's.
- A payee's letter case is ignored in a file, but not in `--payee`.
- A backup of a young node reports "0 bytes of history", because its payments are still in the log.

## 4,000 rows that were "submitted before"

A run of new rows reported 4,000 of them as submitted before, after a change of leader. 4,000 is the size of one request. The old leader
had committed that request and then answered 503, as it does for every open call. The client repeated it, the new leader rightly
answered `replayed`, and the command passed that on. Nothing was paid twice, but the report was false.

| Option | Why not |
|---|---|
| Treat every replay after a retry as new | False when a file really is sent again during a failover |
| Compare `accepted_at` with the start of the run | Two leaders and the client have three clocks |
| Store a request id with each payment | Bytes in every history, forever, for one line of a summary |
| **Report those rows as unknown** | Chosen. Only an attempt with an unknown outcome counts: not a refused connection, and not a 4xx |

Pausing the leader during a run of 300,000 rows reproduced it, again with exactly 4,000. The test drops a response in a relay instead.

## Payment files

A three-row CSV file and the pain.001 example were rewritten in 61 and 20 ways, as people and spreadsheets save them. Each variant
was paid under the original's ids, so a misread amount, payee or reference would show as `id_conflict`. None was misread.

| Outcome | CSV | pain.001 |
|---|---|---|
| The same payments | 30 | 19 |
| The variant changes or drops the reference. It conflicts, and under new ids it is paid as written | 16 | |
| Refused as a whole: exponents, currency signs, error cells, total and unit rows, NUL bytes, no rows | 15 | 1 |

## Finality during large jobs

Before [pages were bounded](search-and-statements.md#bounding-a-page), and with 49 bytes of history per payment, a run of 100,000 rows
took 2.6 s, an export reached 926,000 entries/s, and finality stayed below 230 ms. Under nine concurrent clients on an overloaded machine, the 99th
percentile of a search was 38 to 47 ms, and 60 to 69 ms by time, so the target of 50 ms held for the median but not for the slowest requests.

The history was filled by two concurrent runs of a million rows each, five times over, at a load average of over 300. The member
changed its leader once meanwhile. Every row was saved once. The likely cause is a leader that got no core for the election timeout of 1 s. Two
later fills at a load average of about 200 had no change of leader; in the one that was timed, finality reached 1.9 s.
