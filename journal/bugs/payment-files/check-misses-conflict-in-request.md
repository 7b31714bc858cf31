# A payment check missed a conflict within its request

**Found by** a model that tested the known limits.

**Symptom.** Two rows had one id and different amounts. The check called both new, and the submission rejected the second.

**Cause.** The check compared rows only with the member's payments.

**Fix.** A row whose id is new is also compared with the first row that has this id, in any Unicode form.

**Cost.** None measured.

**Tests.** The scenario `known/check_misses_conflict_in_request`.
