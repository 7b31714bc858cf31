# A halted ledger did not find the cut of its lost settlement

**Found by** a model that tested the ledger.

**How it showed.** A member closed, the ledger halted within that release's window, and its latest settlement was corrupt. A payment stayed `saved`, although every `.cut` file was intact.

**Cause.** A seal without new outflow raises `next_sequence` but not `checkpoint_height`, so its window writes a second version of the same `.cut` file. The search required equal sequence numbers.

**Fix.** Without an equal cut, it takes the earliest one with the settled outflows and no lower sequence number.

**Cost.** None.

**Tests.** `matured_cut_is_found_after_a_seal_has_raised_a_next_sequence`.
