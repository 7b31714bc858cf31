# A copy that was offered in a handover removed cancellations

**Found by** the model that made holders keep their entries, by reading.

**How it showed.** In a unit test, a holder replaced a firm's log of failed ids by a longer one that the thief of its key had signed, and that a dishonest member had offered in a handover.

**Cause.** Only a log that came from its owner had to keep the stored entries.

**Fix.** A fetched copy must keep the entries that the member had before the handover, or has from the owner. If it does not, the member keeps its own copy, and acknowledges the offers up to that length. Without the acknowledgement, a dishonest owner could block the handover with forks.

**What failed.** The first version compared with the stored copy, and took one fork as the answer to all offers of that owner. A dishonest member with an honest firm's abandoned log could then have kept the firm's real log from every new member, by offering first.

**Still open.** A thief can store a longer log at a new member, which then does not fetch the firm's shorter one. The firm repairs that when it connects. Without the firm, nobody can sign the union of two logs, and a holder that kept every fork would need unbounded space.

**Cost.** A member that has an abandoned log of an honest firm keeps it until that firm connects, also if the real log is longer. A leader keeps the replaced copies in memory during a handover.

**Tests.** `copy_that_is_offered_in_a_handover_removes_no_stored_entry`, which was an expected failure, and the expected failure `longer_log_of_a_thief_keeps_no_offered_entry_from_a_new_holder`.
