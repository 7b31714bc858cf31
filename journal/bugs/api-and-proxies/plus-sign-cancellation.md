# Cancelling `a+b` answered "never paid" while `a b` stayed queued

**Found by** a model that tested the clients.

**How it showed.** A client that encodes the path like a form, as Java's `URLEncoder` does, cancelled `a b` as `a+b`. It got 404, and the payment was paid later.

**Cause.** In a path, `+` is itself, so the cancellation named another id.

**Fix.** The id with spaces is an alias, like one with outer slashes: the answer is 409 `id_conflict` with its `payment_id`.

**Cost.** One more lookup for an unknown id with `+`. A submission of `a b` that arrives after that 404 is still paid, and an id with both a space and `+` is not found. [A later fix](plus-sign-cancellation-paid-later.md) closed both.

**Tests.** `known/plus_sign_cancellation_not_found`.
