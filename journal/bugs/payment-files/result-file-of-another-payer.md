# Another member's result file makes a run report a rollback

**Found by** a model that tested payment files.

**How it showed.** Two firms exported `payments.csv` to one directory, both with a scheduled `PAY-0001`. The second was told to pass `--confirm-rolled-back`.

**Cause.** The result file named neither the member nor the network. `kupari approve --result-file` took its ids too.

**Fix.** The column `payer` names both. A file with unpaid rows of another payer is refused with that cause.

**Cost.** One more column, at the end.

**Tests.** `files/other_members_result_file_reports_a_rollback`.
