# Dismiss cancelled another clerk's payment

A model that tested the console found it. One clerk dismissed the unanswered INV-1001 while another scheduled INV-1010, which was accepted and then cancelled.

**Cause.** Dismiss checked that the id was unused, and cancelled it in a second request. Automatic ids ignore zeros and amounts, so another payment could take the
id in between. A different hash cannot prevent that: all spellings of an invoice must share an id, and that relation is not transitive.

**Fix.** Dismiss submits the payment with an `expires_at` in the past. That atomically uses up the id, or gets `id_conflict` and changes nothing.

**Cost.** A dismissal leaves an expired payment in the history, with the memo "Dismissed in the console".

**Test.** "a dismissal does not cancel another clerk's ..." in `console/test/unanswered.test.js`.
