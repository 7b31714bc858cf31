# An evicted firm read every account

**Found by** a model that tested changes of the membership.

**How it showed.** After a firm was voted out and its bond had returned, its node key still read every balance. Its running nodes still got every batch, and the ledger's views from their peers.

**Cause.** The ledger and the peers accepted the key of every account in the registry, which never shrinks.

**Fix.** `LedgerView::list_former_members` names the firms whose bond is returned or slashed, and whose key counts in no bonded epoch. A slashed firm never gets the roster's mark of a returned bond, so the roster alone does not suffice.
The ledger shows such a firm only its own account, and nodes add it to their deny list, which was [later replaced by a filter](former-member-cannot-recover-its-ids.md). `kupari ledger accounts` prints that account, so the firm can still see what it may redeem.

The first version cut its nodes off at once, so they never got the statement of the bond's return. A period of access in the ledger's memory was not enough: a model that tested the fix lost that statement through a restart of the ledger, and with stopped nodes. So the ledger stores each firm's last block, and serves it for good.
That model also found that the nodes served no records after a restart, because their recovery waited for a quorum. They now start as in a dissolved network.

A redacted view was rejected: the ledger would sign a state that it never had, and the firm could relay it.

**Cost.** A former member's nodes stop following the ledger, so they get no receipt of a later payment, and cannot prove a settlement any more.

**Tests.** `membership/evicted_firm_reads_every_account`, also with `--running`. Both failed without the fix. `departed_firm_is_a_former_member_*` covers a slashed firm. `former_pair_cannot_read_its_records` and `ledger_restart_hides_last_statement` failed with the first version.
