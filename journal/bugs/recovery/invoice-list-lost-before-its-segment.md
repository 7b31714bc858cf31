# An invoice list was lost before its segment had left

**Found by** the model that put [invoice lists](listed-invoices-lost.md) into segments, by reading.

**How it showed.** In the simulator, a payer lost its disks just after a payment was saved. The payee returned the id, but not `listed_invoices`, so a later run could pay those invoices again without a warning.

**Cause.** `saved` waited only for the payee, who never sees metadata.

**Fix.** A batch with such lists is saved only once three other members have them, encrypted, under the index key that segments use. A recovery already reads that key at every member.

**Cost.** Such a batch, and those behind it, are `saved` after one round trip and a holder's sync, in parallel with the payee's. The lists use the quota for copies. Once half of that is used, they have only their segments, so that they never block a payee.

**What remains.** The id itself is lost if the payee loses its disks in the same second. Only waiting for a successor before every `saved` would close that, and nothing smaller narrows it: an idle payer already sends its segment at once, and [a busy one](../../decisions/segments-at-successors.md) that did so missed its latency target.

**Test.** `invoice_list_survives_a_disk_loss_before_a_successor_has_its_segment`.
