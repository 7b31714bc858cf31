# A refill never asked a sibling again that had lacked one entry

**Found by** a model that read the code of the refill, and reproduced on real processes.

**Symptom.** A node of a trio lacked its index and two history entries. Each sibling had one of them. The node gave up its log.

**Cause.** An answer names no position, so a sibling gets no request while one is unanswered. A sibling without the entry never answers.

**Fix.** Before the node gives up, it asks the siblings that still owe an earlier answer. If that answer does arrive, the chained checksum refuses it.

**Cost.** 10 s for each change of the supplying sibling.

**Tests.** The scenario `known/mutual_refill_discards_logs --trio`.
