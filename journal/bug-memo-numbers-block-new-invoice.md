# Numbers in a memo mark a new invoice as a duplicate

**Found by** a model that tested the fixes of payment files.

**How it showed.** A new invoice was reported as a likely duplicate if an earlier memo to its payee had the same digits, as `Weeks 27 - 30` has for 2730.

**Cause.** To find [listed invoices with spaces](bug-listed-invoice-escapes-check.md), the member joined adjacent numbers, and accepted any leading number.

**Fix.** Words without a letter count only beside another item of a list. A leading number counts by itself only with a letter or six digits. A pain.001 run
[records](bug-omitted-invoice-paid-twice.md) whatever these rules miss.

**Cost.** The search index is rebuilt once. A typed or earlier memo such as `1001 freight for week 2` no longer marks invoice 1001. `Trucks 12 14` still marks invoice 12, because it looks like a list.

**Tests.** `known/memo_numbers_block_new_invoice`, and `memo_lists_invoices_but_not_quantities_ranges_or_dates`.
