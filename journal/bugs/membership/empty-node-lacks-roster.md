# A node with an empty disk exited after a new key or an admission

**Found by** models that tested membership, the operator's tools and a record of clients' requests.

**How it showed.** The node exited on the files with which it had run: if they named an admitted firm, or if its key was a replacement and the ledger was down. `kupari restore` failed alike.

**Cause.** The roster was only in the data directory. The node asked the ledger only for an unknown key, and nobody else.

**Fix.** A node whose roster lacks its key, or a name in its address book or deny file, asks the ledger, and then its siblings and eight other members. The query is a hello that every release
refuses, after which this one sends its roster. So it needs no new format. Ignoring unknown names instead would have hidden a misspelled one.

**Cost.** A wrong key or name is reported after up to 10 s if the ledger and the nodes hang. A node sends its roster to anybody, twice a second at most.

**Tests.** `membership/wiped_node_exits_without_a_roster`, `operator/new_key_blocks_rebuild_and_restore`, `operator/admitted_member_blocks_rebuild`, `record/empty_node_exits_after_key_replacement`.

A node that reaches nobody at its first start with a new key still exits. Waiting instead was rejected: it cannot tell that key from a wrong file, which `node run` must report. The service restarts it every second without a limit, and it could do nothing meanwhile.
