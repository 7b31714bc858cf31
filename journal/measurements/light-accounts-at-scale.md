# Light accounts at full size

## The question

Can 300 members certify 10,000 batches of light accounts per second, with a p99 under 2 s? One machine cannot answer that, because every member verifies every batch.
