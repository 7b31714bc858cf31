# A ledger restore took a failed read for damage

**Found by** a model that reviewed the untried leads.

**How it showed.** One read of an intact `state` failed with `EIO` during `kupari ledger restore`. The command warned, replaced the state and exited with 0.
A confirmed credit that only this directory had was lost.

**Cause.** The restore treated every error as damage. It did the same for `transfers/N` and `lost-block`, and a start ignored errors while it listed `blocks`.

**Fix.** Only a missing file, a wrong checksum or an invalid encoding is damage. Any other error of these reads names the file and ends the restore before it changes the directory.

**Cost.** The operator must move a permanently unreadable file away before a restore.

**Left as it is.** An unreadable time of the previous restore selects the stricter restart of seals. Unreadable transfers of a running ledger are rewritten from memory.
An unreadable `format-version` is rewritten, and this program reads every version that a ledger has written.

**Tests.** `known/restore_ignores_unreadable_state`, and `failed_read_stops_a_restore_and_its_repeat_loses_nothing`, which fails without the fix for any of the three files.
The listing of `blocks` has no test.
