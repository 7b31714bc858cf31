# A file whose ids had become dates was paid twice

**Found by** a model that tested the fixes of the queue, of payment files and of cancellations.

**How it showed.** `2027-01-12` was paid again as `12/01/2027`, `1-2` as `01. Feb`, and `2027-02` as `févr.-27`.

**Cause.** The [earlier fix](id-formatted-as-date.md) refused two English forms. The others cannot be refused, because they may be intended.

**Fix.** For a new row whose id reads as a date, the command checks the ids that it can have been. If one has a payment with the same payee and amount, the row is
a likely duplicate, which stops `--yes`.

**Cost.** Dozens of lookups for each such id: a dry run of 2,000 took 0.9 s. A [later fix](id-as-serial-number-paid-twice.md) traces serial numbers. An id with a time of day has [its own entry](timestamp-id-paid-twice.md).

**Tests.** `known/id_formatted_as_date_paid_twice` and the test in `converted_ids.rs`.
