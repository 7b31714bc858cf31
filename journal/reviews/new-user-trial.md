# Trying the product from its manual

## Method

A model that had written none of the product did three jobs from the README and `docs/`, with a release binary.

- **Integration engineer:** both examples of the API page, invalid requests, expiry, TLS, and revoking a token.
- **Treasurer:** payment runs from CSV and pain.001, search, a withdrawal, statements, and checking a receipt offline.
- **Operator:** founding a network of four one-node members by hand, `status` without a quorum or a ledger, a deposit,
  settling from a data directory, backup and restore, SIGTERM, and an unknown format version.

Every job could be finished. The console was not part of the trial. A [later one](#tls-prometheus-and-systemd) covered the deployment.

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

Before [pages were bounded](../decisions/search-and-statements.md#bounding-a-page), and with 49 bytes of history per payment, a run of 100,000 rows
took 2.6 s, an export reached 926,000 entries/s, and finality stayed below 230 ms. Under nine concurrent clients on an overloaded machine, the 99th
percentile of a search was 38 to 47 ms, and 60 to 69 ms by time, so the target of 50 ms held for the median but not for the slowest requests.

The history was filled by two concurrent runs of a million rows each, five times over, at a load average of over 300. The member
changed its leader once meanwhile. Every row was saved once. The likely cause is a leader that got no core for the election timeout of 1 s. Two
later fills at a load average of about 200 had no change of leader; in the one that was timed, finality reached 1.9 s.

## A second trial

Another model that was new to the product repeated the three jobs once the queue, the remittance fields and the roll-ups existed. It founded
a network of four one-node members in SEK from their own keys, and used a devnet for a double spend and for the console. It had read
the API and payment-file code first, to add the currency. A real systemd, a real Prometheus and TLS were not part of this trial.

| Problem, worst first | Change |
|---|---|
| A file in USD was paid on a network that its firms ran in EUR, and camt.053 said `XXX` | The [currency](#the-currency) |
| An id that a spreadsheet turns into `1001.0` or `1,001` is a new id, so the same file would pay twice | Such ids are refused. A lost leading zero still cannot be detected |
| Only the JSON statement had a penalty or a reward, and it lacked the opening bond | Every format, the lists and the console show `opening bond - slashed = bond` and the rewards |
| pain.001 put invoice numbers into the reference, where the payee cannot search them by index | The import inverts the camt.053 export |
| A host whose `site` cell was empty, as under a merged cell, went into a site of its own | Refused |
| A column in currency format was refused | The network's own code or symbol is accepted |
| Getting a receipt needed curl, and `kupari payments` showed neither its sequence number nor why a payment waits | `kupari receipt export`, and both in the list |
| The console's form lacked memo and leg, and silently truncated a pasted invoice number | Added; an error |
| `config check` refused the ledger's file | It checks both kinds |
| `genesis assemble` said only that the network differs, and the manual's `*.json` can match its own output | It names the option or the record; the manual uses `records/` |
| The status of a slashed member said only that its account is closing | It says that it is slashed |
| Sequence numbers jump by 32,768 after a restore; `wait` does not end early for a scheduled payment | Documented |

Not changed: a repeated invoice under a new id is flagged only within one file.

Three camt.053 exports were valid against the camt.053.001.08 schema in `genkgo/camt`, by lxml. Between them they had a deposit, a withdrawal, all five texts,
an id of over 35 characters, 20,000 payments and a slashed bond.

Single timings, with a development build at idle priority and a load average of about 180 on 32 cores:

| Step | API, with curl | Command | Console test, with opening the page and signing in |
|---|---|---|---|
| Pay until `saved` | 0.15 to 0.44 s | 0.04 to 0.36 s | |
| Schedule a payment, find it by invoice and cancel it | | | 15 s |
| Search by invoice | 0.09 s | 0.30 s, among 20,000 payments | |
| Pay a file of 20,000 rows; send it again | | 1.7 s; 2.2 s | |
| Export those as CSV; as camt.053 | | 0.5 s; 0.4 s | |
| List the statements | | 0.1 s | 7 s |
| Start a new network until it can pay; stop, restore and start a node | | 2 s; 3 s | |

With archiving on and a lower load, a run of 100,000 rows took 3.9 s. Search, a receipt and `verify` then worked with 88% of the history archived.

### Saved files

Each sample was rewritten as people and spreadsheets save it. Payment files were paid under the original's ids, so a misread field shows as `id_conflict`.

| File | Variants | Same result | Refused, or in conflict because the variant changes a text | Accepted with another result |
|---|---|---|---|---|
| Payment run with every kind of column | 73 | 35 | 38 | |
| Payment run with numeric ids and `€`, after the changes | 46 | 27 | 19 | |
| pain.001, before and after the changes | 20 | 19 | 1 | |
| Trace | 61 | 42 | 17 | 2: a reference keeps its spaces, as RFC 4180 says; an emptied reference |
| Deposits | 42 | 25 | 17 | |
| Hosts | 50 | 36 | 13 | 1: the empty site |
| A node's TOML | 29 | 22 | 6 | 1: an emptied token name |
| Address book | 16 | 12 | 4 | |

### The currency

| Option | Why not |
|---|---|
| A currency in each payment | Bytes in every batch and history, and a balance per currency |
| A setting of each node | Two firms could disagree, and a receipt would not prove it |
| **A field of the genesis file** | Chosen. The network id covers it, and so does every signature. The API adds it to responses, and checks it in requests |

The ISO 4217 list is consulted only when a network is created, so withdrawing a code cannot stop one. The default is `EUR`, because `XXX` would
refuse every real pain.001 file. A request may leave the currency out, so that existing clients keep working.

## TLS, Prometheus and systemd

A model founded a network of four members from the manual. One member had three nodes with TLS, which ran as an unprivileged user while the
commands ran as root. Prometheus 2.42 scraped them over HTTP and HTTPS.

| Problem | Change |
|---|---|
| With all three nodes stopped, only the warning `KupariNodeDown` fired. `KupariCannotPay` compared `kupari_ready` with 0, and a stopped node has no such series | It fires unless a node is ready. `scripts/alerts.test.yml` fails with the old rule |
| At Prometheus's default of one scrape per minute, `changes(...[1m])` sees one sample and is 0, so `KupariPaymentsStalled` would fire for any busy member. Found by reading, and reproduced with `promtool` | It also requires a pending payment older than 30 s. The manual has a scrape configuration |
| The runbook's restore, run as root, left files that the service's user could not open. The runbook test runs everything as one user | `chown` in the restore and archive steps |
| `config check` as root passed with a TLS key that the service's user could not read | The manual runs it as that user |
| SIGHUP does not load a renewed certificate | Documented |
| With `CN=localhost`, the error for a missing `--ca-file` was `UnsupportedSignatureAlgorithmForPublicKeyContext`, presumably because a system certificate has that subject | The example names the node, and the error is `UnknownIssuer` |
| The ledger had no unit. The node's would stay failed after five quick exits | `kupari-ledger.service`; `StartLimitIntervalSec=0` |
| The release archive's manual linked to a file under `crates/` | It moved to `docs/examples/` |

The machine did not run systemd, so no unit has been started. Both pass `systemd-analyze verify`. Under `strace`, a node that paid and the ledger used only
system calls of `@system-service` and permitted address families, mapped nothing writable and executable, and opened files for writing only in their data directories.

`promtool check metrics` says that two counters have no help text. It reads the older text format, and the node serves OpenMetrics, which Prometheus accepts.
