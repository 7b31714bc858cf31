# An abandoned refund turns the next payment into a refund

**Found by** a model that tested the console.

**How it showed.** After Refund and a visit to another page, an ordinary payment to that firm was paid with `refund_of`.

**Cause.** The form kept the field, which is below the visible part.

**Fix.** Leaving the page, or choosing New payment, discards a refund. The button of the review says "as a refund".

**Cost.** A half-entered refund is lost when its page is left.

**Tests.** `refunds.test.js`.
