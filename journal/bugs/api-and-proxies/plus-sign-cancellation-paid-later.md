# A payment was paid after 404 for its form-encoded id

**Found by** a model that tested the fixes of the queue, of payment files and of cancellations.

**How it showed.** `a b` was paid when it arrived after the cancellation of `a+b`. The queued `c d+e` was paid after 404 for `c+d%2Be`.

**Cause.** The [earlier fix](plus-sign-cancellation.md) was in the leader, which sees only the decoded id, and it did not use up the alias.

**Fix.** Before it answers 404, the HTTP handler decodes the raw path as a form. It answers 409 if that id has a payment that may be paid, and otherwise cancels it too.
Refusing a raw `+` with 400 would break clients that rightly leave it unescaped.

**Cost.** Two more calls to the leader for such a path. A client that means `a+b` and does not escape it also uses up `a b`, which is visible and pays nothing.

**Tests.** `known/plus_sign_cancellation_paid_later`.
