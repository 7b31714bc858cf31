# A funded hold is refused because of its own reservation

**Found by** two models, which tested the API and checked a record of clients' requests.

**Symptom.** A hold with `on_insufficient_funds: refuse` got its funds during the funds check, showed `waiting_on: release`, and was then refused.

**Cause.** The end of the check compared the amount with the available balance, which already excluded the hold's reservation. The status had a second, correct formula.

**Fix.** Both use `compute_shortfall`.

**Tests.** `repro_funded_hold_is_refused.py` in `controls/` and in `record/`.
