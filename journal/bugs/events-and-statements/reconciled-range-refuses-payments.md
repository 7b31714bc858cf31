# A reconciled range refused a new payment

**Found by** a model that tested the operator's tools.

**Symptom.** An operator reconciled a payee that was offline. When it returned without the ids, a payment from after the reconciliation was refused as
`possible_duplicate`, and the range was listed again.

**Cause.** The payee's answer created the range, and nothing recorded which payments the earlier reconciliation covered.

**Fix.** A reconciliation records the next queue index. The answer refuses only the possible retries below it, and the range is then reconciled.

**Cost.** One record type and one field of the state. A reconciliation by an earlier version has no index, and must be repeated.

**Tests.** The scenario `operator/reconciled_range_refuses_payments`.
