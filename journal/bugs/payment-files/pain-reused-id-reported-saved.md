# Next month's payment was reported as saved, and never made

Found by a model that tested the clients.

**How it showed.** A pain.001 file reused an `EndToEndId` with a later date. The run exited with 0.

**Cause.** The rule that lets a file of 0.1.0 be sent again dropped the date of any row whose earlier payment had none.

**Fix.** It applies only if the date is not later than the earlier payment. A date that `--process-after` replaces is kept in the metadata entry
`requested_execution_time`, so two rows conflict even if both are delayed. A payment that was submitted without that entry matches any delayed date.

**Cost.** A future-dated file that 0.1.0 paid at once is `rejected` when it is sent again. It is not paid twice. A delayed row uses one of its 16 metadata entries.

**Tests.** `clients/pain_other_date_reported_saved`, also with `--both-delayed`.
