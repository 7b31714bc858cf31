# A release got a new event id after restores of the ledger and its member

**Found by** a model that tested [the fix that reports releases per settlement](releases-debited-twice.md), which caused it.

**How it showed.** A restore of the ledger lost the settlement of a release. After the member's restore, that release returned with a suffix in its id, and a client debited it twice.

**Cause.** The id had the revision of the settlement, which followed the restore although the release preceded it.

**Fix.** As for deposits, a release or reward has a revision only if its total may repeat a reverted one.

**Cost.** 32 bytes of state. A reverted release can still change its id in a rollback, which the documented counting covers.

**Tests.** The scenario `known/release_id_changes_after_restore`, and `only_a_release_that_may_repeat_a_reverted_total_has_a_revision`.
