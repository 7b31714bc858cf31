# An invoice that did not fit into the memo is paid again (open)

**Found by** the model that wrote [an earlier fix](bug-pain-invoice-list-paid-twice.md).

**How it showed.** A pain.001 transaction listed 200 invoices. A later file paid the last one again without a warning.

**Cause.** The member never receives the numbers that exceed the reference and the memo.

**Not fixed.** It needs a larger field in each payment. Metadata holds only 1,024 bytes, and would make earlier files conflict. Refusing the transaction would break files that are paid today.

**Tests.** `known/pain_invoice_list_paid_twice --overflow`, an expected failure.
