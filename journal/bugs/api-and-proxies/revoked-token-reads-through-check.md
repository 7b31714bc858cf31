# A revoked token reads payments through a check with a delayed body

**Found by** a model that tested the API.

**Symptom.** A client sent the headers of `POST /v1/payment-checks` before a revocation and the body 10 s after it, and read a later payment.

**Cause.** Only safe methods counted as reads. Other requests were left to the leader, which never got the token of a check or of a receipt's import.

**Fix.** Checks count as reads. They and imports authenticate again after their body.

**Tests.** `controls/repro_revoked_token_reads_payments.py`.
