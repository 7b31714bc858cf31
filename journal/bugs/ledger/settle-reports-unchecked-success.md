# `settle` and `challenge` reported a success that they had not checked

Models that tested the ledger and restores got "the ledger has every saved payment" from a damaged log, a lagging node and an empty one. After 64
settlements, the maturity block was too early.

## Cause

The commands only logged damage, and ignored the lag flag and the restore marker. They compared indexes, which a seal raises even if it omits a payment,
and did not look at the ledger after submitting locks. The maturity block ignored the settlement quota.

## Fix

They submit until a fresh view and its heads show everything, and fail on a payment that cannot settle. They read the log by the rule of `kupari backup`. If
that fails, they submit what is readable first. The contract's own quota rule gives the maturity block.

Nothing on a stopped node's disk shows that its siblings went on. So the message speaks of that node's log, and names the block at which it ends.

## Cost

The commands download the whole accepted cut at least once. On a running node without a leader, or on a backup, they settle as before but exit with an error.
The maturity block can be up to 14 blocks later than the real one.

## Tests

`checkpoint_matures_by_the_computed_height_with_and_without_quota`, and the scenarios `settle_from_damaged_log`, `settle_from_lagging_node` and `settle_names_wrong_maturity_block`.
