# A late view was ignored if its fork began with a start from an old copy

**Found by** a model that tested the ledger's restore.

**How it showed.** A restore discarded such a fork while the holder of its latest block was offline. On its return, its confirmed deposit was reverted.

**Cause.** The ledger ignores forks that an earlier release discarded, because an operator may have replaced their transfers. It recognized its own by a restore at the fork's height, but this fork branches below that.

**Fix.** A restore lists each run that it truncates a second time, with the top bit inverted. That keeps the view's encoding. Accepting any later restore was rejected: it would execute the forks of earlier releases again.

**Cost.** 8 bytes in the view for each discarded run. Such a fork that data version 5 discarded is still ignored.

**Tests.** The scenario `known/late_view_of_old_copy_ignored`.
