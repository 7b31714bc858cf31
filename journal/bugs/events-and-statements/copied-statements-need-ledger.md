# Complete days needed the ledger

**Found by** a model that reproduced the known issues.

**How it showed.** The ledger was unreachable. Past days got 503 while a later settlement was not copied.

**Cause.** Every daily request waited for all settlements.

**Fix.** A request for days before the latest copied time does not wait.

**Cost.** None in stored or wire formats. The newest page and the current day still get 503 while they lack a known settlement.

**Test.** The scenario `known/copied_statements_need_ledger`.
