# The next program could not open the data of the release before it

**Found by** a model that tested the operator's tools.

**How it showed.** After an upgrade from 8f61887e, a node could not read its snapshot, and the ledger could not decode its state. A node without a snapshot replayed its log into another history, so cursors got 410. Exported receipts stopped verifying. Both programs claimed format version 8.

**Cause.** Fields were added to the feed's snapshot section, the view, the contract's state and the receipt, and existing records began to append history entries. No test had data or a process of that release. The upgrade test ran this source against a patched copy of itself.

**Fix.** All of that is [format version 9](../../decisions/format-version-9.md). Two changes of the history that only light nodes needed are removed.

**Cost.** The fixes that need those formats apply only after the activation. Headers from before it have no ancestor paths.

**Tests.** `operator/upgraded_node_cannot_read_its_snapshot`, `operator/upgraded_ledger_cannot_decode_its_state`, `operator/rolling_upgrade_rewrites_the_history`, `operator/exported_receipts_stop_verifying`, `operators/version_8_network_opens`, and the tests of `fixtures/version-8`.
