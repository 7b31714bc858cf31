# Refund shows an earlier payment as paid

**Found by** a model that tested the console.

**How it showed.** Refund showed "Paid and final" of a payment whose result was left open. It also proposed the whole amount after a partial refund.

**Cause.** It filled a form that the outcome kept hidden, and never asked what was left.

**Fix.** Refund checks the remainder and opens the form. An unanswered or unseen payment comes first, below a notice that the refund is not sent.

**Cost.** One request for each Refund.

**Tests.** `refunds.test.js`.
