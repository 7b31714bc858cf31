# A cancellation changed another id, and left its own payable

A model that tested the fix for [missed cancellations](cancellation-misses-its-id.md) found two regressions.

- With `INV-7/` queued, a cancellation of `INV-7` cancelled `INV-7/` and got 200. `INV-7` was then paid. Likewise `"INV-7"` cancelled `INV-7`.
  The leader replaced the id by an alias that a proxy or a client might have meant.
- `"key-1"` was cancelled before the upgrade, and a submission with that quoted `Idempotency-Key` was paid after it, as `key-1`.
  The node took the key literally only if it had a payment.

A cancellation now changes exactly the id that it names. Aliases affect only the answer: 409 replaces 404 while one has a payment that may be
paid. A submission carries its quoted key to the leader, which takes that key as the id if it is cancelled and its content is unused. A
lookup before the submission would race with the cancellation.

Behind a decoding proxy, the cancellations of `a/` and of `a` are the same bytes. No node can stop a late `a/` for one without using up `a/`
for the other, so it does use it up: a
wrong `cancelled` is visible and pays nothing (`outside/late_slash_id_paid_behind_nginx`). If `a` also has a payment, that lasts as long as the log of failed ids has it.

Cost: a client that sends a quoted key cancels an accepted payment by the `id` of the response, without the quotes.

Tests: `api::cancellation` in the cluster tests, and the scenario `cancellation_hits_other_id`. The script that showed the
second bug passed with 7c15b4f as the old program. It is not in CI, whose old program is 0.1.0, which stored nothing for a 404.

**Expected failures.** `outside/cancellation_hits_slash_id`, with and without `--decoding-proxy`, shows that `a` and `a/` still cancel each other.
