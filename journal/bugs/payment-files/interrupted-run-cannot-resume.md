# An interrupted run was refused as a duplicate of itself

**Found by** a model that tested the clients.

**How it showed.** A file with the ids `T13-11` and `T131-1` and one amount had no warning. After an interruption between the two, repeating the command called the second a duplicate.

**Cause.** With equal amounts, the member's check ignores moved punctuation. The check within a file does not.

**Fix.** Such a match with a submitted row of the unchanged file is no duplicate if [the result file shows the interruption](mistyped-invoice-in-resent-file.md). The command [looks behind it](split-invoice-hides-paid-leg.md) for a payment outside the file.

**Still open.** Excusing every match with the file's own rows was rejected, because an appended row looks like an interrupted one. So a row whose invoice or reference is another
column of a submitted row with the same amount still stops `--yes`. So does moved punctuation after a command that was killed before it wrote its result file.

**Cost.** One more request for a payee with such rows.

**Tests.** `known/interrupted_run_cannot_resume` and `known/own_rows_hide_paid_invoice`. With `--across-columns` or `--no-result-file`, the first is an expected failure.
