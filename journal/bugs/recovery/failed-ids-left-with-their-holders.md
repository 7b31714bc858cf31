# A cancelled id was paid after the members that stored it had left

**Found by** a model that tested changes of the membership.

**How it showed.** A member cancelled an id, revoked a token and lost its disks. While it was down, two firms joined and two left. It then paid the id, and accepted the token.

**Cause.** Only the owner copied its log of failed ids to a new committee. Its recovery asked a quorum in which nobody had the entries.

**Fix.** In version 9 the owner signs each copy, and states where it starts. During a handover to another committee:

- each old member offers its copies to the new committee, and reports only once a quorum of that has committed them;
- the owner counts a quorum in both committees, and gets no acknowledgement if it has missed the new one.

| Option | Verdict |
|---|---|
| Hold every payment for a confirmation if the committee has changed | Needs an operator after a plain restore, and revokes every token. |
| Pass copies on without a signature | Only the owner can check its tag. A dishonest member could replace a copy, or every member would keep one copy per sender. |
| Push every copy to every new member | With 300 members, a newcomer would get up to 3 GB. |
| **Offer versions, and fetch each signed copy from one sender** | Chosen. |

A copy that a later node key has signed replaces any other, so a stolen key cannot displace it. The owner's own log also shrinks to the capacity again.

**Cost.** Each stored suffix costs a signature check and a hash of the whole copy, 32 to 256 KiB. In such a handover each member sends up to 16 bytes per owner to every other member.
Under version 8 the bug remains.

**Tests.** `cancellation_survives_the_departure_of_every_member_that_stored_it`, `signed_copy_is_continued_only_by_its_owner`, and `membership/cancelled_id_paid_after_departures`.
