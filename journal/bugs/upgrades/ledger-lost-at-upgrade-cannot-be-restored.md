# A ledger that was lost during the upgrade from 0.1.0 could not be restored

**Found by** a model that tested restores.

**How it showed.** The old ledger stopped, as it should, but `kupari ledger restore` never ended.

**Cause.** Release 0.1.0 stored views without the ledger's signature, and a restore took only signed ones.

**Fix.** A node presents such a view to `/v1/view/unsigned`. A restore takes a state once f + 1 members have it, at the (f + 1)th highest of their heights and the lowest of their times. Members stop at different blocks, so requiring equal views would not do.
A member with a later block learns from the same call that the restore has discarded it.

**Cost.** One more route. It counts only while the roster has never changed.

**Tests.** `restore/old_ledger_at_upgrade --restore`, which was an expected failure, and `unsigned_view_counts_only_as_far_as_an_honest_member_must_have_it`.
