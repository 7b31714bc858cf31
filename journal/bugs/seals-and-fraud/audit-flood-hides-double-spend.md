# A flood of released locks hid a double spend

**Found by** a model that read the limits of [the audit](double-spend-unaudited.md). It was then shown on real processes.

**How it showed.** A payer had two members lock different payments at one index. While one of them was partitioned, it had the other release 288
more locks. It was not slashed after the partition.

**Cause.** The state holds at most 256 released headers of a payer, and dropped the oldest whether or not every member had been shown it. By reading, a steady
supply of new headers also postponed the audit's second pass for good.

**Fix.** The leader appends each evicted header to the history, indexed by serial number, by index and by sequence number (`history/evicted.rs`). The audit
shows and compares those like the others, and sends due second copies first. Refusing locks while the list is full was rejected: Byzantine peers could then
stop a member from endorsing an honest payer, by sending it heads instead of batches.

**Cost.** A new kind of history entry, without an event. While a member is absent, nearly every released header is evicted in the end. A member releases locks
only when it falls behind after endorsing, or when a dishonest payer makes it. A flood still delays the proof, because headers are shown in order at a fixed rate.

**Tests.** `evicted_lock_is_shown_and_compared`, and the scenario `flood_hides_double_spend`.
