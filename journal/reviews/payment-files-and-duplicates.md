# Review of column profiles and the duplicate rule

A reviewer who wrote neither [column profiles](../decisions/column-profiles.md) nor [the duplicate rule](../decisions/duplicate-rule.md) ran 163 cases through
`kupari pay --file --yes` on devnets of version 7 and of the new program. Each case is a small file with one title or column, or a sequence of files. The 47 sequences also ran across
an upgrade, with version 7 paying the earlier files. The cases are model-written and model-labelled, and were aimed at gaps seen in the code, so the counts are no error rates.
The verdict is the exit code.

| Program | Succeeded, but should stop | Of those, version 7 stopped | Stopped, but should pay |
|---|---|---|---|
| Version 7 | 69 | | 3 |
| Before the review | 86 | 21 | 25 |
| After it | 21 | 0 | 14 |

One case in the last column was mislabelled: its net amount and VAT did not add up to its amount.

## Titles

Eight titles with a future date that version 7 stopped were paid at once. `Zahlung am 15. März` without a year was paid by both programs, and `Do not pay` by neither.

A date has a shape in any language: a day beside a word, with a year, an ordinal, a preposition or a word about paying. Any word that the vocabulary does not know may be the month, so a gap
in the vocabulary of other words costs a stop. A due date, the end of a period and the date of the export still pass.

The first version then met 48 new titles. It missed 8 of 22 dates and stopped 12 of 26 ordinary titles, such as `Payment run 14 Nordic region`. An English word about paying no longer
makes an unknown word a month, because the date library reads English months. That and some vocabulary left one miss (`Maksuun 20.1`) and three stops, on titles that were then no longer new.

`ignored_titles` matched any numbers, so one answer covered every later date. It now matches the exact title, or a prefix that the user ends with `*`.

## Columns

Names that were composed of harmless words included `Invoice net`, `Due to vendor`, `Bank date` and `Account` with `USD`. Values now decide as well: an amount under a name
about what is due, a future posting date, another currency, a third member, or a blocking phrase inside a note stops the run. Values can also clear a column: a status that is `Approved` in every row, and a net amount that adds up.

The 16 correct files that need a profile keep needing one. Ten have a bare `Date` that nothing can read, and which may be the date of payment. Four have a label above its date, like `Sorted by,Due date` above a date of payment. Two have a period whose start lacks a year or a month.

## Duplicates

| Finding | Change |
|---|---|
| The reference `INV-9` was paid again under another leg or shipment. Version 7 stopped. | A reference or memo with an invoice label records that number. |
| A date id that a spreadsheet had rewritten was paid again if a text changed too. Version 7 stopped. | Ids without letters match if their separators differ. Their digits are not read. This also covers a cancelled row with a reference. |
| A sole creditor reference, a list in the invoice field and `4711.0` escaped both programs. | They match invoices of any amount. Two sole references still need equal amounts, because they may be a standing reference. |
| An invoice or reference in scientific notation escaped both programs. | It is an error. |
| A pain.001 file with a credit note did not resume after the upgrade. | A row repeats the submitted texts if they have the same words. |

Seven dated CSV files that version 7 had half paid resumed without a change. A dry run of 100,000 rows with numeric ids and labelled references took 4.2 s in a test build,
and 1.3 s with version 7's program, on a busy machine. With notes instead, both took 3.3 s.

## The replaced scenarios

The 29 deleted scenarios about duplicates, and four deleted ones about files, were run against the program before the review. The other scenarios about files were not run, and only their table was read.

- Two that had passed now fail, because a leg that is inserted into a paid file is paid. A third, an open one about the same fault, had left the known issues without a fix. It is an expected failure again.
- `cancelled_id_marks_duplicate` fails, and eight about rewritten ids fail their setup, because two rows with only an id and equal amounts now stop a run. That is the rule's stated cost.
- The case with a node that lacks `/v1/payment-checks/duplicates` fails. Version 7 has that route, so it was not restored.
- The table expects an error for 16 files that the scenarios required to be paid. They now also have an expected failure.

What stays open is in the [known issues](../../docs/known-issues.md) and the [fault model](../../docs/fault-model.md).
