# A suspended machine took an old view of the ledger for fresh

**Found by** a model that read the fix of the [view's age](wall-clock-view-age.md).

**How it showed.** Only by reading: after a long suspension, a member would endorse with a stale view. No machine was suspended to show it.

**Cause.** The core's monotonic time was `CLOCK_MONOTONIC`, which stops during a suspension. So did its bound on the ledger's height.

**Fix.** The core reads `CLOCK_BOOTTIME`, with every input. To the core, a suspension now looks like a paused process. A hypervisor that hides a pause from all of its guest's clocks remains undetectable.

**Cost.** None known.

**Test.** `monotonic_time_advances_while_the_timers_are_suspended`.

**Expected failures.** `members_endorse_no_released_funds_after_a_hidden_pause`, in the simulator. An attempt with faketime on real processes did not reproduce it.
