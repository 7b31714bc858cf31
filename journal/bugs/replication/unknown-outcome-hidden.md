# A paid payment was reported as not executed

Found by a model that tested the clients.

**How it showed.** The nodes died with a request in progress. The Rust client's error had a known outcome, and a result file said `rejected`. Both payments were then saved.

**Cause.** The client returned an error of its last round only, and a run kept a row's earlier `queue_full`.

**Fix.** The client returns an error with an unknown outcome if any attempt had one. After such an error, a run reports the unaccepted rows of that request as `unknown`.

**Cost.** None.

**Tests.** `later_error_does_not_hide_an_unknown_outcome`, `known/rejected_row_is_paid`.

Its scenarios include `known/client_calls_paid_payment_not_executed` and `known/rejected_after_unknown_attempt`.
