# A row whose leg is edited after an interrupted run skips the duplicate check

**Found by** a model that tested the [fix for edited rows](edited-unknown-row-paid-twice.md), which is incomplete.

**How it showed.** An `unknown` row with the invoice `RE-20271-045` is changed from leg 2 to leg 1. `--yes` pays it although another row has paid leg 1 of `RE-2027-1045`.

**Cause.** `read_interrupted_ids` in `payment_run/results.rs` compared neither the shipment nor the leg, because the result file had neither.

**Fix.** The `detail` of an `unknown` row also has its shipment and leg.

**Test.** `known/edited_leg_paid_twice`.
