# Numbers in a memo mark a new invoice as a duplicate (open)

**Found by** a model that tested the fixes of payment files.

**How it showed.** A new invoice was reported as a likely duplicate if an earlier memo to its payee had the same digits, as `Weeks 27 - 30` has for 2730.

**Cause.** To find [listed invoices with spaces](listed-invoice-escapes-check.md), the member joined adjacent numbers, and accepted any leading number.

**Tried and reverted** (b58dbcc). Words without a letter counted only beside another item of the same pattern, and a leading number only with a letter or six digits.
That [let listed invoices be paid twice](narrowed-memo-pays-invoice-twice.md): `100 pallets on 5 Jan` and `1001 freight for week 2` have the same form.

**Tests.** `known/memo_numbers_block_new_invoice`, an expected failure.
