# A payment check called a cancelled id new

**Found by** a model that tested the clients.

**How it showed.** After the cancellation of an unknown id got 404, a check and a dry run called that id new. Its submission was then `cancelled`.

**Cause.** The check looked only for payments, and such an id has none.

**Fix.** The check asks the leader how a payment with each unknown id would fail (`Request::FindIdFailures`), and reports that payment as `existing`.

**Cost.** One more call to the leader per check.

**Tests.** The scenario `known/check_calls_cancelled_id_new`.
