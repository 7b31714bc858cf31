# Refunds stall a member with a long queue

**Found by** a model that tested the limits.

**Symptom.** With 240,000 queued payments, a burst of refunds delayed other payments by 3 to 8 s.

**Cause.** Each request with a refund sorted the whole queue twice, to find the unfinished refunds of its original.

**Fix.** The outbox indexes refunds by their original. The index is derived, and not in a snapshot. Each request still reads the saved refunds of its original.

**Tests.** `limits/repro_refunds_behind_long_queue_stall_payments.py`.
