# A search was quadratic after imported receipts

**Found by** a model that tested the limits.

**How it showed.** A payee imported ten receipts of a batch of 10,000 payments whose details came late. One page of a search then took 8 s.

**Cause.** The rest of each imported block is stored as one entry per payment. For each entry, the search read every later entry of that batch to see whether one repeats it.

**Fix.** A page reads the late entries of a batch once, and keeps their sequence numbers. It still reads all of them, so such a page can exceed its 15 ms by that one scan.

**Test.** `limits/search_is_quadratic_after_imported_receipts`.
