# An invoice that a memo listed was paid again

**Found by** a model that tested the fixes of payment files. It was a regression of b58dbcc.

**How it showed.** After a payment with the memo `987 2013` or `27 / 99 27 / 100`, `--yes` paid each of those invoices again.

**Cause.** The memo parser took them for a count and a year, or for a range.

**Fix.** The parser accepts every form that 59340fe accepted, and still also `RE27 001`.

**Cost.** [False warnings](memo-numbers-block-new-invoice.md) are back. The search index is rebuilt once.

**Tests.** `known/narrowed_memo_pays_invoice_twice` and `memo_lists_every_possible_invoice`.
