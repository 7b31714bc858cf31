# Nothing settled after a restore if no log had a settled head

**Found by** a model that tested the ledger's restore, and by reading.

**How it showed.** In two cases a restored ledger never settled again. A seal had settled that only a node without a leader had seen, and the backup preceded it. Or the ledger
was lost within two blocks after a seal had made a payer unsettleable, before any leader had logged that payer's accepted head.

**Cause.** A restore needs a head of each payer that covers the view's settled amounts. A node made the view durable without the heads that its member's cut lacked.

**Fix.** Before a node stores a view that shows the end of a seal, it stores the whole accepted cut in `ledger-cut`. It gives that to a restore, which uses the latest
cut of its chain like the heads of a backup. The cut comes with its signed view, so a dishonest member cannot present a part that is insolvent alone.

Deriving the lost totals from the view does not work: it has only each member's sums, and later heads hide which payee lacks what. Storing the cut with every view would
cost each node one checkpoint's size per checkpoint.

**Cost.** One more download of the view and the cut, about 650 KB with 300 members, for each node after a seal that follows a new checkpoint. The node acts on that block
only afterwards. A dishonest member can cause that in each block in which one of its seals ends.

**Not covered.** A member's backup had no such file. It has since [gained it](backup-lacks-ledger-cut.md).

**Tests.** The scenarios `second_restore_drops_backup_heads --early-backup`, with and without `--restart`, and `restore_with_unsettleable_payer --at-once`.
