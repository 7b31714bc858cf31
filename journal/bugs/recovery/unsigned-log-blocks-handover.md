# An unsigned log of failed ids blocked every change of the committee

**Found by** a model that tested with a dishonest member.

**How it showed.** One member of ten kept its own eviction from finishing, with a few small messages. No later key replacement finished either.

**Cause.** A member reports on a handover once the new committee has the copies that it offered. A log in the form of version 8 removed the signature of an offered copy, so that nobody could fetch it.
By reading, an owner that replaced its key during the handover could do the same at members with a longer unsigned copy.

**Fix.** A signed copy is never replaced by an unsigned one, and an unsigned one ranks as key version 0. So a stored copy only moves up in one total order, and always satisfies its offer.

**Tests.** `unsigned_log_leaves_an_offered_copy_signed`, `copy_under_a_later_key_satisfies_an_offer_although_it_is_shorter_than_an_unsigned_one`. The finder's script on ten real members now passes too.
