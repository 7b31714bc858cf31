# The console lost a confirmed payment, or sent one unseen

A model that used the console while it paused and killed nodes found these.

| How it showed | Cause | Fix |
|---|---|---|
| A reload during "Sending" left an empty form, and nothing was paid | The payment was stored after its second check | It is stored on confirmation, and removed once its answer is on an open page |
| Retry, Dismiss and a new entry paid twice | A retry showed no state, and Dismiss only deleted the record | No button is shown during a request. Dismiss [uses up the id](dismiss-cancels-another-payment.md), since a search cannot see a delayed request |
| Edit and Queue dropped the id, date and priority | The form was filled from the node's answer | The stored record has the user's input |
| A second tab paid an unanswered payment again | Storage was read only at load | It is read when the page opens, before a review and on confirmation |
| Every retry said "may have been made" | The check's `existing` and `error` were ignored | A taken id leads to a new review |
| A late cancellation replaced another payment's dialog | The response was not tied to its dialog | It is shown only there; an error for a closed dialog becomes a message |
| `possible_duplicate` was headed "Not paid" | Every refusal counted as unpaid | It has its own heading and badge |

The storage keys had the same kind of mistake. Two tabs with one id shared a record. Below one origin, a tab sent one member's token to
another member's node, and a payment could be retried on another network's member of the same name. A record now has a unique key with the
`network_id`, which `/v1/status` reports for this purpose, and the token's key has the console's path. Records of earlier versions are still read.

## Cost

Dismiss needs the node and a quorum. Tabs sign in again after the upgrade.

## Tests

`unanswered.test.js`, `origin.test.js` and `rollback.test.js` in `console/test`. The last rewrites a real refusal's reason to `possible_duplicate`.
