# A payer's empty pages blocked its payee's feed and statements

Two models found it, one that reviewed the code and one that tested seals. A payer of one minor unit answered a receipt query every 20 s with an
empty page that was one sequence number long. The payment got no event, and the export of its whole statement answered 503.

## Cause

Every page that advanced restarted the 60 s timeout, although nobody can verify an empty page. One real receipt or one claimed gap per minute did the same.

## Fix

A page only postpones the timeout: in proportion to its verified receipts, and beyond that from a grace period of 60 s. After a rollback that period is an
hour, because the payer may have to scan its whole history. One gap restarts the timeout. A new timeout starts only when the history has the
total that was certified at the start. A fetch starts where the feed was last complete, so that an honest payer scans less.

## Cost

An honest payer that needs more than two minutes to find the next receipt is reported as `payment.missing_range`, and its details follow later.

## Tests

`only_a_steady_rate_of_receipts_postpones_the_timeout_without_limit`, and the scenarios `review/empty_pages_block_statements` and
`seals/slow_pages_block_statements`.
