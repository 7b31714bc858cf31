# A release ignored its body, and an atomic repeat mixed two requests

**Found by** a model that tested payment files as a clerk and a treasurer.

**Symptom.** A release with `amount_minor` in its body paid the whole hold. An atomic request with rows of two earlier ones got 200, with one row saved and one cancelled.

**Cause.** Releases and approvals did not read a body. A repeat compares each row with its payment, without the nonce of the group.

**Fix.** Both calls reject any field in a body. The payments of a repeat must have one nonce.

**Cost.** A client that sends fields in such a body gets 400.

**Tests.** The scenarios `files/release_ignores_its_body` and `files/atomic_repeat_mixes_two_requests`.

**Not changed.** A repeat with another `allow_closed_payee` is replayed, although the manual said that any changed field gets 409. The manual was corrected instead.
That field only permits the acceptance, and says nothing about the payment. A client that adds it after an attempt with an unknown outcome means the same payment, and 409 would hide that it is paid.
