# A run timed out while its rows were being saved

**Found by** a model that tested the clients.

**How it showed.** With a finality of 1.1 s, a file of 140,000 rows ended with "0 saved", although 136,000 were saved.

**Cause.** Each request waits 1 s, so no response of the first pass had a final row, and that pass outlasted `--wait`.

**Fix.** A run times out only after a pass that started after the timeout and found no newly finished row. Its requests do not wait.

**Cost.** One more pass over the unfinished rows before a timeout.

**Test.** `known/run_reports_saved_rows_unfinished`.
