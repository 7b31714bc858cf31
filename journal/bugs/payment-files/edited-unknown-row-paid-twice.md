# A row that was edited after an interrupted run skipped the duplicate check

**Found by** a model that tested the [fix of mistyped invoices](mistyped-invoice-in-resent-file.md). It was a regression of b58dbcc.

**How it showed.** An `unknown` row got the invoice `RE-20271-045`, and `--yes` paid it although another row had paid `RE-2027-1045`.

**Cause.** The exemption for an interrupted run compared only the row's id with the result file.

**Fix.** The payee, amount, reference and invoice must be equal too. The `detail` of an `unknown` row records the invoice, so the columns are unchanged.

**Cost.** If a spreadsheet reformats those fields of the result file, a run with ids such as `T13-11` and `T131-1` needs `--allow-duplicates` to resume.

**Tests.** `known/edited_unknown_row_paid_twice`. `known/interrupted_run_cannot_resume --invoices` checks that an unedited file still resumes.
