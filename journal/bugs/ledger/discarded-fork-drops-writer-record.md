# A restore dropped the writer records of a discarded fork

**Found by** a model that read the code. It was reproduced on the contract, not with separate processes.

**How it showed.** The ledger had a lower record than the fork had confirmed. A pair's claim with a partial quorum relies on that record to find an earlier one.

**Cause.** `discard_fork` did not keep writer records.

**Fix.** It keeps the higher record. For the nodes that is like a delayed swap.

**Cost.** None.

**Tests.** `higher_writer_record_of_a_discarded_fork_is_kept`.
