# A funded payment was refused

**Found by** a model that tested the known limits.

**Symptom.** With `on_insufficient_funds: refuse`, a payment was refused for good just after `kupari deposit` had confirmed its funds. So was a
scheduled one whose member had been down or paused while the funds arrived.

**Cause.** The refusal rested on the member's own cut and ledger view, which may lack what a client has already been told.

**Fix.** A refusal is now a quorum read (`batch_builder/funds_check.rs`). The member asks the ledger for its height, and every member for the deposits,
certified totals and locks that fund it. It refuses once it has that block and covers a quorum's reports. A Byzantine report is never covered, and is
not needed. After 5 s the ledger and the locks no longer count, so neither an outage nor a payer's split locks stop refusals.

That leaves one case: a block that a depositor has seen, but that a quorum of members lacks for 5 s. Waiting for the ledger without a timeout would
close it, but would turn `refuse` into `queue` during every outage.

**Cost.** Two message types. A refusal takes a round trip to a quorum, 5 to 10 s during a ledger outage, and does not happen without a quorum.
The payment is paid if funds arrive meanwhile.

**Tests.** `round_waits_for_funds_that_a_quorum_may_know_but_for_no_single_member`, and the scenario `known/funded_payment_refused`, also with `--no-fault` and `--paused`.
