# A listed invoice escaped the duplicate check

**Found by** a model that tested [the previous fix](bug-pain-invoice-list-paid-twice.md).

**How it showed.** A list of numbers with spaces, such as `RE 2027 001`, was paid twice. So was a list's second invoice if the file had another leg of its first.

**Cause.** The member found only numbers of one word, or after one word, in a memo. The command kept a row's first duplicate, even if the file excused it.

**Fix.** The member indexes runs of up to four words that have a digit, and a year or a word without one. The command prefers a duplicate outside the file.

**Cost.** Up to four index terms for each word of a memo with several numbers and no invoice; that was not timed.

**Still open.** A memo does not show where its items end. Taking `12 14` for one number would make invoice 1214 a duplicate.

**Tests.** `known/listed_invoice_escapes_check`, also with `--own-leg`. With `--only-digits` it is an expected failure.
