# A copy replaces a paused sole writer

**Found by** the model that fixed [the overloaded case](copy-outruns-overloaded-node.md), and reproduced on real processes.

**Symptom.** A pair's sole writer is paused. An older copy of its disk and its sibling start, recover, and report a rollback. The original exits as a duplicate when it resumes, and a payment that only it had is lost.

**Cause.** A copy lets its original connect first, but only for 750 ms, or up to 6.75 s on an overloaded machine.

**Why the copy still starts.** A paused process cannot be told from a dead one. To every other process, this run equals the restore of a backup after the loss of the sole writer's machine, which must need no further step.
A longer delay only moves the limit.

**Fix.** From format version 9 on, other members keep [copies of the queue](sole-writer-disk-loses-queue.md), so the payment returns.

**Test.** The scenario `known/copy_displaces_sole_writer --paused`.
