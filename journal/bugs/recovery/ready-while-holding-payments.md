# A member was ready while it held every payment

**Found by** a model that tested the known limits.

**Symptom.** After a restore, a payee with a forgotten id was down. `/readyz` was 200 and the status said "can pay", but every new payment waited on a confirmation.

**Cause.** The `payments` check ignored holds, because a confirmed payment is paid.

**Fix.** The check fails while ids of payments or failures are lost, after every other reason. `scope=node`, which the shipped proxies and Kubernetes use, is
unchanged, so clients still reach the member to confirm its queue. A restored queue alone does not count, because new payments are paid.

**Cost.** A member that has forgotten a withdrawal is not ready until its operator reconciles, and `KupariCannotPay` fires with `KupariPaymentsHeld`.
A devnet and the scenario harness count such a member as started.

**Tests.** The scenario `known/ready_while_holding_payments`.
