# A cancellation got 404 for an id that was paid

Three models that tested the API found it, in four forms. Each time the cancellation got 404, which promises "never paid".

| Form | Cause | Fix |
|---|---|---|
| `INV/2027/0042` behind nginx with `proxy_pass http://node/` | nginx decodes `%2F`, and an unknown route had status 404 too. | An unknown path about payments gets 400. |
| `Idempotency-Key: "KEY"`, cancelled as `KEY` | The quotes became a part of the id. | The header is parsed. A list is rejected. |
| Cancelled in NFD, which had over 200 bytes | The length was tested before normalization. | It is tested on the NFC form, against three times the limit. |
| Cancelled in NFD while the paid NFC id was forgotten | The cancelled spelling hid the recovered one. | A spelling with a payment takes precedence. |

Routing `a/b` to the id would be friendlier than 400, but the proxy also merges slashes, so `a//b` would cancel the wrong payment.

The same proxy turns `/a`, `a/` and `b/../a` into the valid route of `a`. Rejecting all such ids would fail one Base64 key in 64. So a
cancellation of an id without a payment [reports a payment](cancellation-changes-other-id.md) with up to three slashes at either end, and only the rest are rejected as new ids.
If both `a` and `/a` name payments, nothing in the request tells them apart, and the proxy must be corrected.

A payment that an earlier version accepted under a quoted key keeps its quotes, and a retry finds it first, so the upgrade pays nothing twice.

Cost: a quoted key takes one more lookup. New ids with dot segments, and bare keys with a comma, get 400.

Tests: `api::cancellation` in the cluster tests, `spelling_above_the_length_limit_resolves_to_the_payment` and
`payment_takes_precedence_over_a_cancelled_spelling`, and the five scenarios that first showed it.

Its scenarios include `clients/cancel_misses_long_decomposed_id`, `history/cancellation_in_other_normal_form`, `history/cancellation_of_long_normal_form`,
`outside/cancellation_404_behind_nginx` and `outside/quoted_idempotency_key`.
