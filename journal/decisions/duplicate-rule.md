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
- A new leg that is inserted into a paid file is paid. That file, and the member's state, equal those of an interrupted run that sent another priority first.
  The released program stopped some such files by their row order.
- Between runs, `RE-20271-045` repeats `RE-2027-1045`. Within a file, the invoices `T13-11` and `T131-1` must stay distinct. Both had tests, which the result file used to
  separate. The format decides now: a typing error has a format that no other row has.
- Memos are still read for lists of invoices, because earlier versions recorded them nowhere else. A range or a quantity no longer counts unless another number is next to it.
- An invoice that an earlier version left out of both the memo and the metadata is stored nowhere, so no rule can find it.
