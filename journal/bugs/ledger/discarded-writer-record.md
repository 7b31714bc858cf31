# Late members never follow a restored chain that lacks a writer record

**Found by** a model that tested the repeat of discarded deposits. Earlier commits have the fault too.

**How it shows.** Both copies of the ledger are lost while pairs write alone, and the restore sees only stale nodes. The lost deposit is repeated, but the members with the discarded block still refuse the chain 240 blocks later.

**Cause.** A member follows no chain with a lower ballot in any writer record (`LedgerView::reverts`), and a pair submits a record only during a takeover.

**Not fixed.** A late pair could submit its own record from the discarded view, with that view's committee version, as it does its deposits. That equals a delayed delivery of the first transaction. But it changes the register on which a pair's safety rests, and there was no time to model it. The operator can restore the ledger again, or empty the late members' disks.

**Test.** `restore/discarded_writer_record_keeps_members_late`, an expected failure.
