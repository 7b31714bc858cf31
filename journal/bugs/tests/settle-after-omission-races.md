# A test of an omitted payment raced with the report of that omission

**Found by** CI. It then failed in 3 of 12 runs on a busy machine.

**How it showed.** `members_follow_the_ledger_after_a_seal_has_omitted_a_payment_that_they_applied` required `kupari settle` to succeed. It failed with "saved payments of member-0 cannot settle".

**Cause.** The test was wrong. A node that holds an omitted payment [names its payer for good](../../../internals/ledger.md#a-seal-that-omits-a-saved-payment), and the command then fails by design. So the test passed only if that node had not applied the payment, or had not noticed yet.

**Fix.** The test accepts success or exactly that report. It still requires the later payment to settle.
