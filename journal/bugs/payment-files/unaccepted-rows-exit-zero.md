# `pay --file --wait 0s` succeeded although no row was accepted

**Found by** a model that tested the clients.

**How it showed.** With a full queue and one attempt with an unknown outcome, the run exited with 0, and its rows were never paid.

**Cause.** The fix that reports such rows as `unknown` counted them as unfinished, which `--wait 0s` allows.

**Fix.** A row with an unknown outcome fails the run, whatever `--wait` is.

**Cost.** None.

**Tests.** The scenario `known/unaccepted_rows_exit_zero`.
