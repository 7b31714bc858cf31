# After a dissolution, a restart made a firm's records unreadable

**Found by** a model that tested membership and the contract.

**How it showed.** The feed, statements and receipts answered 503 for good after a restart with intact disks.

**Cause.** Every read waits for the recovery, which needs the reports of a quorum.

**Fix.** Once the network is dissolved and its last seal has ended, no chain can advance. The recovery then waits 2 s for whoever still runs, and ends. A pair also lacked the witnesses to elect a leader. Its nodes now do without them in such a network, as long as they have a link to each other.

**Cost.** Old disks are then not noticed.

**Tests.** `membership/history_unreadable_after_dissolution`, also with `--pair`.
