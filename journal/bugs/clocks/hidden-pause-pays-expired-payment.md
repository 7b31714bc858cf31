# A leader whose pause was hidden paid an expired payment

**Found by** a model that reviewed the fault model, and then by the simulator.

**Symptom.** A member's only node was paused for 30 s, which its hypervisor hid from both clocks. A payment expired meanwhile, and its funds arrived later. The node resumed and paid it.

**Cause.** The interval advances with the monotonic clock, and the periodic queries take up to a minute to correct it. Siblings replace a paused leader, but one that commits alone just continues.

**Fix.** Such a leader confirms its clock with new queries before it scans a payment that has waited, or whose client has set its expiry. If f + 1 answers are later than its interval, it measures the time anew.
An expiry in the header would need a new header format, and endorsers that refuse a signed batch would block the payer's chain. A query before every batch would slow every payment.

**Cost.** Only a leader without a sibling pays: one round trip for such a batch, at most one such batch in 50 ms or in 3 ms per member, and a query to each member. That was not measured at full size.
A pause of all of a member's nodes together, hidden from each of them, is not covered, and is an expected failure. Confirming on every leader would cover it, at that cost for all members.
A confirmation on every leader for waiting payments with an expiry was tried. It passed that test and the simulator, but a submission just after the pause was still paid. It also failed two tests of the batch builder's model, which expect a funded payment in the same scan, and was reverted.
A model that tested this fix showed that a confirmation which lasted through an outage let an earlier `low` payment precede a later `high` one. A late scan now collects again, once (`long_confirmation_of_the_clock_keeps_the_order_of_priorities`).

**Tests.** `payment_that_expires_during_a_hidden_pause_of_its_leader_is_not_paid` in the simulator.
