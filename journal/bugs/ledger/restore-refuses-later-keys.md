# `kupari ledger restore` never ended after admissions or new keys

**Found by** models that tested membership and the operator's tools, and ran an exchange from the manual alone.

**How it showed.** Every node ran, but the restore counted too few members, and the others reported `unauthorized`.

**Cause.** The restore learns keys only from a view that a node presents, and a node presented one only after `unknown_block`, which needs a known key. A view from `lost-block` reached the
collector but not the access control, after which no block was unknown.

**Fix.** A node presents its view after `unauthorized` too, and the access control starts with the latest roster of the collector's views.

**Cost.** A node with a frozen key uploads its view with each retry.

**Tests.** `operator/ledger_restore_never_ends_after_new_keys`, `membership/ledger_restore_refuses_replaced_keys`, `user/ledger_restore_hangs_after_the_loss_is_noticed`.
