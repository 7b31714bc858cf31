# An invoice that did not fit into the memo is paid again

**Found by** the model that wrote [an earlier fix](pain-invoice-list-paid-twice.md).

**How it showed.** A pain.001 transaction listed 200 invoices. A later file paid the last one again without a warning.

**Cause.** The member never receives the numbers that exceed the reference and the memo.

**Fix.** The command runs the member's own parser of memos, and puts each invoice that it misses into the metadata entry `listed_invoices`, which the member indexes.
Numbers of one pattern are stored as increments, so about 500 consecutive ones fit into the 1,024 bytes. A row that an earlier version submitted repeats without the entry.
A transaction whose list still does not fit stops `--yes`, like any other whose repeat nobody could recognize.

Two other designs were rejected. A larger field breaks the bounds on history entries, pages and responses, which all assume 4 KiB for a payment. A range or a Bloom filter
holds any list, but after a long one it can mark every later invoice of the payee.

**Cost.** A transaction beyond the limit, which was paid before, must be split or needs `--allow-duplicates`, and the rest of its list is then not recorded. The entry is lost with the
other metadata if the member loses all its disks. Nobody has the numbers that an earlier version left out.

**Tests.** `known/pain_invoice_list_paid_twice --overflow`, and `every_listed_invoice_is_recognized_or_the_row_is_suspect`.
With `--full-metadata`, or `--overflow --lost-disk`, the scenario is an expected failure. Omission by an earlier version has no test, because 0.1.0, the only one in CI, refuses such a file.
