# A run paid rows that its preview had left out

**Found by** a model that worked as a clerk, and by reading.

**Symptom.** A limited token cancelled an unused id. An atomic run called that row cancelled, left it out of the total and the duplicate check, and paid it.
A row whose check had an error was also paid, if the cause ended before the submission.

**Cause.** A check applies a limited cancellation to the row alone, and a submission applied it only if it covered the whole atomic request. A run submitted every row that was not saved.

**Fix.** Such an atomic request gets 409 `id_conflict`, and uses up no id. A run does not submit a new row whose check has an error, nor an atomic request with one. The token's limits are exempt, because those rows are previewed.

**Cost.** A limited token can make an atomic request fail by cancelling one small row in advance. It could already do so by using that id.

**Tests.** `files/atomic_run_pays_row_shown_as_cancelled` and `files/run_pays_row_shown_as_rejected`.
