# Tokens cancel and read beyond their permissions

**Found by** a model that tested the API.

**Symptom.** A token with only `withdraw` cancelled a payment to a member. One without `read` got the balance from `shortfall_minor`, and a received amount from the text of `refund_exceeded`.

**Cause.** The leader checked a cancellation's permission only for withdrawals. The two figures were in every answer.

**Fix.** The leader checks the token's permissions for both kinds of payee. Answers to a token without `read` omit both figures. It can still narrow them down by trying amounts.

**Left open, and [fixed later](limited-token-cancels-in-advance.md).** A limited token can cancel an unused id, and so a later payment beyond its limits. Two designs were considered, and neither was built.
Binding that cancellation to the same token would let another token's delayed submission be paid after a 404. Binding it to the token's limits needs those in the log of failed ids, which has only fingerprints:
after a restore, an id that was paid since would be reported as cancelled. Both could pay or answer wrongly, whereas the bug only makes a payment fail visibly, and the audit log names the token.
Neither would protect the id: all tokens share one namespace, so the same token can use it up with a payment of 0.01.

**Tests.** `controls/repro_withdraw_token_cancels_member_payment.py`, `controls/repro_pay_token_reads_balance.py`.
