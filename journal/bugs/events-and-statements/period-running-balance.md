# A period's running balances never existed

**Found by** a model that tested payment files.

**How it showed.** A top-up of the 29th was above the payments of the 1st, so every balance between them was too high. The `opening` row had the last statement's number.

**Cause.** The export wrote the deposits of all statements, then all payments, then all other sums.

**Fix.** It writes statement by statement. A scan keeps up to 16,384 payments of the following statements, so small statements do not each read their segment again.

**Cost.** Where that buffer overflows, a part of the history is read twice.

**Tests.** `files/period_statement_has_wrong_running_balance`.
