# A recovered payment had lost its listed invoices

**Found by** a model that tested pain.001 files across a loss of disks. It stood in the fault model, with the argument that metadata never leaves the member.

**How it showed.** An invoice that had not fitted into an earlier payment's memo was paid again without a warning.

**Cause.** Such invoices are only in the metadata entry `listed_invoices`, and a receipt has no metadata.

**Fix.** A [segment](../../decisions/segments-at-successors.md) carries the lists in a second ciphertext, under an index key of its own. A recovery reads those before it records a receipt, and the history entry keeps each list for the search index.

**What was rejected.** A warning for every invoice of a payee with a recovered long memo stops every later run. Restoring whole payments from segments would make the recovery of a busy payer wait for its whole copy.

**Cost.** A silent successor delays the return of ids by up to 15 s. A recovery keeps 32 MiB of lists per holder, and drops further ones. Before format version 9 the list is still lost. A batch whose segment had not left [was covered later](invoice-list-lost-before-its-segment.md).

**Test.** `known/pain_invoice_list_paid_twice --overflow --lost-disk`.
