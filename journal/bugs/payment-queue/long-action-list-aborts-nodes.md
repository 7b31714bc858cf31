# A payment with a long list of actions aborts its member's nodes

**Found by** a model that tested the limits.

**Symptom.** A hold was approved and suspended 700 times, and released. Its member's nodes aborted, and did so at every start.

**Cause.** A payment kept every action, and the history's codec asserts that a saved payment has at most 64 KiB.

**Fix.** From format version 9, the record `ReplaceAction` keeps the latest action of each kind, and appends the others to the history as audit entries. The audit log stays complete, and no call is refused.
A payment that earlier records have made too large loses just enough of its oldest actions when it is saved. No earlier release could store such a payment, so every existing history stays the same.

**Cost.** Those dropped actions are not in the audit log. A second suspension of a long queue writes one history entry per payment.

**Tests.** `limits/repro_long_action_list_crashes_every_restart.py`, `operator/repro_log_with_oversized_payment_aborts_upgraded_node.py`, and two cases in `access/tests.rs`.
