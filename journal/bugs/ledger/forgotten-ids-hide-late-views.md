# After `--forget-ids`, the ledger ignored later views of a discarded fork

**Found by** a model that read the ledger's restore.

**How it showed.** By reading: a member that returned with a later block of a discarded run lost that block's closings, slashings, deposits and credits.

**Cause.** `discard_fork` returned early if any id was forgotten, so that no transfer would be executed twice.

**Fix.** Closings, slashings and a halt are idempotent, and are always kept. Transfers are kept if every forgotten id precedes the fork. Otherwise one may have been
executed and forgotten, which nothing can tell, so they must be repeated with their ids.

**Cost.** None.

**Tests.** `forgotten_ids_hide_only_the_transfers_of_a_late_view_that_they_may_duplicate`.
