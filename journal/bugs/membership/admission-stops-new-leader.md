# An admission stops a new leader for good

**Found by** the simulator, in seed 655 of `promises_hold_across_admissions_under_random_faults` at commit 86be269b. The seed passed after unrelated changes, so the cause was traced at that commit.

**How it showed.** A pair that had just lost a disk answered no further call. Its leader still answered its sibling and the pings of other members, so nothing replaced it.

**Cause.** A leader does not advance until the accounts of an admission are committed. `add_accounts` first checked that the log could take an entry, and then recorded the account changes of the observed view.
A deposit among them is an event, and a new leader holds an event until other members' clocks have dated it. So the entry with the accounts waited for the clock, which only an advancing leader reads.

**Fix.** It records the account changes first, and adds the accounts only if no record then waits for a timestamp.

**Cost.** None.

**Tests.** `new_leader_pays_after_a_deposit_and_an_admission_that_precede_its_clock_samples`.
