# A result file that a spreadsheet has saved blocks the resumption of a run

**Found by** a model that tested the [fix for edited rows](edited-unknown-row-paid-twice.md), which lists it as a cost. It is a regression of cc364eb.

**How it showed.** After the amounts in the result file change from `0.10` to `0.1`, an unedited, interrupted file with ids such as `T13-11` and `T131-1` is refused.

**Cause.** `read_interrupted_ids` in `payment_run/results.rs` compares the amounts as text.

**Still open.** No fix was attempted. It could parse them, with either decimal separator.

**Test.** `known/resaved_result_blocks_resume` is an expected failure.
