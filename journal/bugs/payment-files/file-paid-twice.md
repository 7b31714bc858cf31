# An unattended run paid a file twice

Found by models that tested payment files.

**How it showed.** The ids changed between two runs: `00123` became `123`, a UTF-8 file was read as windows-1252, or a pain.001 file without `EndToEndId` got a new `MsgId`.

**Cause.** A duplicate was only a warning, which `--yes` passed. The other two cases had no warning.

**Fix.** A likely duplicate stops `--yes` unless `--allow-duplicates` is given. So does a transaction that has nothing to recognize it by.
Other legs of an invoice in the same file do not count, so an interrupted run resumes. Valid UTF-8 is refused under another encoding.

**Cost.** A recurring payment with one amount and one reference needs the option, or a reference that names its period.

**Tests.** `likely_duplicate_stops_an_unattended_run`, `known/payment_file_misreadings`.

A model that tested this fix had a renumbered leg paid twice. A file with a conflicting id, or a new one before a used one, now resumes no run
(`known/renumbered_leg_paid_twice`).

A check named only the newest payment of an invoice. That could be another leg (`known/renumbered_last_leg_paid_twice`), and a row that a rollback held got none
(`known/held_row_pays_invoice_twice`). For such rows, a second search prefers the same shipment and leg and skips the held rows themselves.

Its scenario is `known/renumbered_file_pays_twice`.
