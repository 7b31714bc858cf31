# One duplicate rule

## Problem

Nine known issues had two causes. Within a file, shipment and leg distinguished rows, but against the history they did not. So a half-paid file
conflicted with itself, and resuming relied on guesses from the row order and the result file. Separately, ids were searched under every spelling of a date,
which missed some spellings and read a payee's whole history. In 20 model-written weekly files, a shuttle with new shipments was refused
every week, and two re-exports were paid twice.

## Options

| Option | Result |
|---|---|
| Compare the whole content except the id | Wrong on 6 of 12 model-labelled pairs, such as an invoice with a corrected amount. |
| Rows are distinct if any invoice, shipment or leg that both have differs | Wrong on 3 of the 12. It also pays an invoice again under another leg, which the released program stops. |
| Store each run on the server | Not built. It replicates files of up to 256 MiB, and a rollback loses them. |
| **Compare a file's rows only with each other, and everything else strictly** | Chosen. |

The relation within a file is symmetric and ignores which rows are submitted, so a file without duplicates has none at any point of its run.
Each criterion is a set of hashes that the search index stores. A field that only one payment has is matched by recording `Present` beside
its value, and probing for `Absent`. A check therefore reads only matches.

## Costs

- A row with only an id, a payee and an amount equals last week's row under a rewritten id. No rule separates them without guessing spellings,
  so it warns for 35 days, and `--stable-ids` turns that off. The old search had no time limit for the spellings that it knew, and also found a cancelled row that had a reference.
- Between runs, `RE-20271-045` repeats `RE-2027-1045`. Within a file, the invoices `T13-11` and `T131-1` must stay distinct. Both had tests, which the result file used to
  separate. The format decides now: a typing error has a format that no other row has.
- Memos are still read for lists of invoices, because earlier versions recorded them nowhere else. A range or a quantity no longer counts unless another number is next to it.
- An invoice that an earlier version left out of both the memo and the metadata is stored nowhere, so no rule can find it.

## Legs that are added to a paid file

The first version paid a leg that was inserted into a paid file, because that file and the member's state equal those of an interrupted run.
The missing fact is how many legs the confirmed run had.

| Option | Result |
|---|---|
| Send all legs of an invoice in one request | Not built. A group can exceed a request, a full queue rejects single rows, and a low-priority leg would take funds before the next request's normal rows. |
| Use the result file | The released program did. A killed run writes none, and a second computer has none. |
| Record a digest of the group's ids in each leg | Not built. Deleting a cancelled leg, as the manual advises after a rollback, would stop the run. |
| **Record the size of the group in each leg** | Chosen. The paid legs never outnumber those of a confirmed run, whatever the order and the requests. |

## One extraction of invoice numbers

Four functions read numbers from different fields, and stored them under properties that did not all meet. A list had no amount and a single labelled number had one, so neither found the other.

| Option | Result |
|---|---|
| Compare every number of every text | Not built. `Truck 1042` on a weekly fee would be stopped for good once the payee has sent invoice 1042. |
| Add the missing pairs of properties | Not built. That is how the four functions arose. |
| **One parser, and a symmetric table of evidence** | Chosen. A number that may be something else matches only a certain one. The tests compare every pair of over 100 forms of one invoice, alone and in lists, in both orders, in the history and in one file. |

Costs: `Invoice 77` in a reference now stops a second payment at any amount, as the invoice field always did, so a payment in parts needs an override. Two rows with one shipment, leg and amount stop a file even if their invoices differ.
A payment has more fingerprints, and the index is built again once.
A dry run of 100,000 rows with an invoice and a reference took 3.4 to 6.0 s of the command's CPU time instead of 1.2 to 2.1 s, in the dev profile at a load average of about 110.
Skipping words without a label or a list then cut the parser's share from 0.68 to 0.28 s per pass, in one measurement each. The whole run was not measured again.

## Overlapping runs

| Option | Result |
|---|---|
| Check each request again just before it is sent | Not built. It doubles the checks, and a file of equal fees reads all its own earlier rows for each request. |
| A lock for a run | Not built. A killed run or an open question would block every clerk. |
| One counter, which each response advances | Built first. Twelve concurrent runs of one row each outdated each other, and finished 1,406 and 1,616 runs in 120 s at a load average of about 170. A scenario needs 3,000. |
| **The leader keeps the run id and the fingerprints of the last 1,024 checked requests** | Chosen. Only a matching request of another run outdates a check, and one of over 64 rows matches all. A run without a conflict checks once. After a conflict it checks a quarter as many of its remaining rows, so that a busy console cannot starve it. |

The version counts only submissions that carry one. Counting all would let an ERP's steady payments outdate every check, so [those are compared by the rule](../bugs/payment-files/plain-submission-outdates-no-check.md).

## Dates

A spreadsheet rewrites a whole column, and a firm's own numbering has one format. So two ids or invoices that may be dates match if their formats
differ and their amounts are equal. The digits are never interpreted. A format has four traits, and a payment records its own value of each and probes for the others.

A number in a new payment's memo matches an earlier invoice, but not a number in an earlier memo, because both are often a year. One of at most two digits beside a word
is skipped: `Week 2 2027` would otherwise stop every weekly run to a payee that numbers its invoices from 1.
