# After any rollback, a later payment of an absent payer got no event

A model that tested seals found it. A member was restored and recovered. Later a payer paid it during a partition, closed its account and stopped. The feed never reported the payment.

## Cause

After a rollback the feed waits for an offline payer without a timeout, because clients may know the single payments. That applied until the next restart of all nodes.

## Fix

When the recovery ends, the leader records the totals received so far. The feed waits without a timeout only while a payer's total is within them.

## Cost

One record per rollback, and 8 bytes of state per member.

## Tests

The scenario `seals/old_rollback_disables_feed_timeout`.
