# A limited token cancelled any payment in advance

**Found by** a model that tested the API.

**Symptom.** A token that may pay 0.10 to one payee cancelled two unused ids. The admin's later payment and withdrawal with those ids were cancelled.

**Cause.** The cancellation of an unused id knew nothing of its token.

**Fix.** It records the token's scope, and applies to the payments that the token could cancel in the queue. [Two objections](tokens-exceed-permissions.md) had stopped that design.
Another token's delayed submission within the scope is still cancelled, because the scope binds to limits and not to a token.
The log of failed ids gets a marker instead of the id. After a rollback, that marker counts as a cancellation of the id, whose failure waits until the forgotten payments are back. So a paid id is not reported as cancelled.

A model that tested this fix found two ways around its first version, which read the marker only at a submission. A restored payment was confirmed and paid, and so was one with a quoted key.
The lookup of recovered failures, which every such path uses, now knows the marker.

**Cost.** Once a limited token has cancelled an unused id, each payment of that member costs one more hash and lookup. Such a cancellation takes two entries of the log of failed ids. After a rollback that loses it, it covers every payment with that id.
It applies from format version 9. A token can still use up an id by paying 0.01 with it.

**Tests.** The scenarios `controls/limited_token_cancels_future_payments`, `controls/limited_cancellation_is_forgotten`, `controls/restore_pays_id_cancelled_by_pay_token` and `controls/quoted_key_paid_after_cancellation`.
