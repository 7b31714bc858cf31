# New payment texts are encrypted to a frozen key

**Found by** a model that tested the peer messages as a dishonest member.

**How it showed.** After a freeze, the thief read the references of new payments to that member, which one dishonest member passed on.

**Cause.** The freeze closed the links, so the payer forwarded its messages through other members. It encrypted them to the member's latest key, which was the frozen one.

**Fix.** Nothing is forwarded to or from a member whose key is frozen. Its new nodes fetch the texts from their payers.

**Cost.** None.

**Tests.** `peers/frozen_key_reads_new_payment_texts`.
