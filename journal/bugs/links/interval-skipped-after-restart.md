# A lone survivor skipped the interval that started while it was down

A model that tested the ledger restarted the last node 2 s after an interval's start. Its payment was unsettled 80 blocks later.

## Cause

A starting watcher settled only if the latest checkpoint was a whole interval old.

## Fix

It settles if the latest checkpoint precedes the current interval, or if its log ends less than 20 blocks into that interval. The first rule alone
misses a stale checkpoint after the start, and an outage of the ledger, which makes a checkpoint look younger.

## Cost

A restart can cause one checkpoint that was not due.

## Tests

`node_that_was_down_when_the_interval_started_settles_it`, and the scenario `interval_skipped_after_restart`.
