# A cancelled id without a payment made a row a likely duplicate

**Found by** a model that tested earlier fixes.

**How it showed.** After 404 for the cancellation of `2027-01-13`, any row `2027.01.13` stopped `--yes`.

**Cause.** For such an id, a check echoes the request's payee and amount, which the [search for converted ids](../payment-files/id-formatted-as-date-paid-twice.md) compared with the row's.

**Fix.** The search sends another amount. Ignoring every failed payment would let a reformatted file pay a cancelled one.

**Cost.** None known.

**Tests.** `known/cancelled_id_marks_duplicate`.
