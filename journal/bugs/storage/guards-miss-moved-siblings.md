# After a move, backup and restore missed running siblings

**Found by** a model that ran a network from the manual.

**How it showed.** `kupari restore` succeeded beside a running sibling, which then erased the backup's queue. `kupari backup` succeeded on a stopped node that lacked a confirmed payment.

**Cause.** Both probed the addresses of the address book, but a move changes only the ledger's record.

**Fix.** They probe both. The record comes from the ledger or, if that does not answer, from the node's stored view. Writing it to the address book would have helped only the machine that ran the command, and would overwrite private addresses.

**Cost.** Each probe takes up to 1 s longer if the ledger is silent. With an empty disk and no ledger, only the address book is known.

**Tests.** The scenario `user/backup_and_restore_guards_fail_after_a_move`.
