# Concurrent receipt requests took gigabytes and deposed the leader

A model that tested the system under stress found it. A read token asked for 400 receipts of one large batch at once. The leader's memory grew by up to 2.7 GiB, and it was replaced.

## Cause

The core built all the receipts in one step, and the memory budget counted only the finished responses.

## Fix

A node asks the core for two receipts at a time. Further requests wait, and tokens take turns. A request keeps its turn until the core has answered, even if its client has left.

## Cost

A request that waits longer than the call timeout gets `overloaded`.

## Tests

The scenario `stress/concurrent_receipts`. In one run all 400 requests got 200, and the peak memory grew by 117 MiB.
