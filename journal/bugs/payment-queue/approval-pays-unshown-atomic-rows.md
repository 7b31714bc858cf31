# Approving or releasing one row pays its whole atomic request

**Found by** two models, which tested the API and the console.

**Symptom.** The button "Approve 12.00 EUR" paid 135,012.00. `kupari approve --result-file --control-total 10.00` paid 910.00 if the file lacked a row.

**Cause.** The leader extended each action to the payment's atomic group. Clients showed and summed only the rows that they named, and no field gave the group's sum or its other rows.

**Fix.** The leader refuses an approval whose ids omit a row of a group. The calls for one payment need `atomic_total_minor`, which the node compares with the group's immutable sum.
Payments have `atomic_total_minor` and `atomic_id`, and a search selects a group. The commands and the console list every row and the total first. `--yes` does not replace the total, because existing scripts pass it for one row.
The console also tells an approver that a payment is a hold, or was suspended by a revocation.

A cancellation still needs no total. It pays nothing, and a client relies on it after a timeout, when it may know nothing but an id.

**Cost.** A program that approved or released a group through one id gets 409 until it adds the sum. Approving by one id scans the queue for the other ids.
No format changed: the leader's refusal is an existing error.

**During an upgrade.** The first fix let the leader refuse at once. A model that tested the upgrade found that a follower of release 8f61887e, which sends one id, then got a permanent error,
and an old leader checked nothing. So until format version 9 the node that takes the call checks it, by a scan of the queue. A node of the old release keeps the bug until it is upgraded.

**Tests.** `approval_and_release_cover_no_more_than_their_caller_names`, `controls/repro_approval_pays_unshown_atomic_rows.py`, `operator/repro_atomic_approval_differs_during_upgrade.py`, and two cases in `console/test/controls.test.js`.
