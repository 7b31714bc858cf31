# Next month's payment was reported as saved, and never made

Found by a model that tested the clients.

**How it showed.** A pain.001 file reused an `EndToEndId` with a later date. The run exited with 0.

**Cause.** The rule that lets a file of 0.1.0 be sent again dropped the date of any row whose earlier payment had none.

**Fix.** It applies only if the date is not later than the earlier payment. If one `--process-after` delays both dates, the two rows are the same
payment in every field, and the second is still reported as submitted before.

**Cost.** A future-dated file that 0.1.0 paid at once is `rejected` when it is sent again. It is not paid twice.

**Tests.** `clients/pain_other_date_reported_saved`.
