# One unsettleable payer stopped all settlement after a restore of the ledger

**Found by** a model that tested the operator's tools.

**How it showed.** A payer with a settled payment had spent inflow that a seal omitted. After a restore, the ledger rejected every checkpoint.

**Cause.** A restored ledger needs a head of each payer at or above its matured one. Members held only that payer's latest head, which is insolvent.

**Fix.** The watcher already fetches the accepted heads of unsettleable payers. The leader now logs them (`KeepAcceptedHead`). Checkpoints, and the search for
unsettleable payers, use them while the ledger lacks one that it needs. The ledger's rules are unchanged.

**Cost.** One record and one field in data version 5, with at most one head per payer that was ever unsettleable. The stall remains if the ledger is lost before any
leader has stored the head, which takes about two blocks after the payer becomes unsettleable, and no backup has it. A [stored cut](restore-lacks-settled-head.md) has since closed that gap.

**Tests.** The scenario `restore_with_unsettleable_payer`, with and without `--backup`.
