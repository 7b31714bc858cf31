# A listed invoice escaped the duplicate check

**Found by** a model that tested [the previous fix](pain-invoice-list-paid-twice.md).

**How it showed.** A list of numbers with spaces, such as `RE 2027 001`, was paid twice. So was a list's second invoice if the file had another leg of its first.

**Cause.** The member found only numbers of one word, or after one word, in a memo. The command kept a row's first duplicate, even if the file excused it.

**Fix.** The member indexes runs of up to four words that have a digit, and a year or a word without one. The command prefers a duplicate outside the file.

**Cost.** Up to four index terms for each word of a memo with several numbers and no invoice; that was not timed.

**Second fix.** A memo does not show where its items end, so `123 456` still escaped. A run now [records](omitted-invoice-paid-twice.md) each number that the member would not find there.

**Tests.** `known/listed_invoice_escapes_check`, also with `--own-leg` and `--only-digits`.
