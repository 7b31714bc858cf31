# A mistyped invoice in a resent file was paid again

**Found by** a model that tested the fixes of payment files. It was a regression of b58dbcc.

**How it showed.** A paid file with the invoice `RE-2027-1045` got a new row with `RE-20271-045` and the same amount. `--yes` printed the warning and paid it.

**Cause.** To [resume an interrupted run](interrupted-run-cannot-resume.md), the command exempted every match by moved punctuation with a row of the file.

**Fix.** The exemption needs the status `unknown` for the new row in the result file, which shows that an earlier run had checked it and begun to pay.
Exempting only ids was rejected, because the manual tells users to derive ids from invoices.

**Cost.** Without its result file, such a run needs `--allow-duplicates` to resume.

**Tests.** `known/mistyped_invoice_in_resent_file`.
