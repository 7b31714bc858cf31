# The column `on_insufficient_funds` was ignored

**Found by** a model that tested the fixes of the queue, of payment files and of the console.

**How it showed.** An unfunded row with `refuse` stayed queued, and was paid when funds arrived.

**Cause.** The column was not read.

**Fix.** It is read, and a misspelling of it is an error.

**Cost.** A row that was submitted while the column was ignored is `rejected` if it is sent again, because its policy differs. It is not paid twice.

**Tests.** `known/funds_policy_column_ignored` and `funds_policy_column_overrides_the_option`.
