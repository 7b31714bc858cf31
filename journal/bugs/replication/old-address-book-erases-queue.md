# A node with an old address book led alone, and erased its siblings' queue

**Found by** a model that tested membership changes on a network founded with the real commands.

**How it showed.** A firm had grown from one node to two or three. Node 0 was reinstalled with the founders' address book, became ready as a firm of one node, and answered 404 for a queued payment. Once the file was corrected, its empty log won.

**Cause.** The number of nodes was compared with the ledger only if `network.json` had another one, and a new disk has no such file. The lone node's ballot was later than its siblings', and its log counted as intact.

**Fix.** No node begins a recovery while its number differs from the published one. A single node leads before any block arrives, so its start also asks the ledger. Without an answer it starts, because payments must go on during a ledger outage. It then stops at the first view that has the record, even a peer's, and marks its log as restored.

**Cost.** A single node's start takes up to 1 s longer if the ledger is silent. A member with published addresses can no longer change its number of nodes without the ledger, but can still declare nodes lost.

**Tests.** `single_node_that_learns_of_siblings_late_stops_with_a_restored_log`, and the scenario `membership/replaced_node_with_old_address_book_erases_queue`.
