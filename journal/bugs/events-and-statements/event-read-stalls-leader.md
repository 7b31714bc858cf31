# One read of the feed stalled the leader

**Found by** a model that tested the clients.

**How it showed.** After 600,000 cancellations of unused ids, a request for one event took 1.5 s, and the leader was replaced.

**Cause.** Entries without events did not count toward any limit.

**Fix.** A step skips at most 2,048, and the call continues in the next.

**Cost.** Such a page may be short.

**Tests.** `known/entries_without_events_end_feed` checks that the feed continues. The stall itself has no test.
