# Overlapping runs pay one invoice twice

**Found by** a model that tested payment files.

**How it showed.** A run waited at its question while another paid the invoice, and then paid it too. Two runs with `--yes` that started together both paid.

**Cause.** A run checked once, and a bulk request took no `check_version`.

**Fix.** A run checks again after its question. Each request has a [`check_version`](../../decisions/duplicate-rule.md#overlapping-runs), and `check_outdated` makes the run check its remaining rows again.

**Cost.** A confirmed run checks its file twice. The new request needs format version 9, and until then two runs that submit at the same moment can still both pay.

**Tests.** `files/overlapping_runs_pay_an_invoice_twice`, `overlapping_runs_pay_each_invoice_once`, `bulk_request_needs_the_current_check_version`.
