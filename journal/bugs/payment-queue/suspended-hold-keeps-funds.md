# A suspended hold keeps its funds

**Found by** a model that tested the API.

**Symptom.** A leaked token held the whole balance until 2999. After its revocation the hold waited on `approval`, and still blocked every payment.

**Cause.** The suspension left the reservation in place.

**Fix.** From format version 9, `ReplaceAction` frees it. The earlier record keeps its effect, because the available balance decides events in the history.

**Cost.** After a routine replacement of a token, its holds compete for funds again when they are approved, and one with `refuse` can then be refused.

**Tests.** `controls/repro_suspended_hold_keeps_funds.py`, `payment_keeps_one_action_of_each_kind_and_a_suspension_frees_its_funds`.
