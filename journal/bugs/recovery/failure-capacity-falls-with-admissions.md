# An admission made honest members ban each other over failed ids

**Found by** two models that tested the limits and the access controls.

**How it showed.** Between 33 and 256 accounts, a new firm banned every member with a full log of failed ids, and payments took up to 60 s. A member that lost
its disks after an admission banned the holders of its log for an invalid tag, and never recovered.

**Cause.** The log's capacity is 2^20 divided by the number of accounts, so each admission lowers it. A log evicted only when its length equalled the capacity, so a longer one
grew for good. A new member took that length for invalid data. A holder also evicted other entries than the owner, whose tag covered exactly what it retained.

**Fix.** It needs no new format.

- The owner sends and tags only the latest entries, up to the present capacity.
- A holder stores no longer log, and bans nobody for one, because its owner may have missed an admission.
- The owner accepts a copy whose latest entries match the tag, at any length that the capacity can have.

`safety/released_headers.rs` compared a length with a falling capacity in the same way, and now evicts down to it.

**Cost.** A forged copy costs its owner up to 225 hashes of 256 KiB or less, before it bans the sender. Under version 8, a log that is too long still grows in the state.

**Tests.** `log_from_before_an_admission_is_stored_by_a_new_member`, `copy_from_before_an_admission_is_recovered`, and the scenarios `limits/admitted_members_ban_founders`,
`limits/member_never_recovers_after_admission` and `controls/new_member_bans_member_with_many_failures`.
