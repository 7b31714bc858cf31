# Receipts from before the activation stopped verifying for good

**Found by** a model that tested the upgrade.

**How it showed.** Once any signer had left and got its bond back, `kupari receipt verify` refused 11 of 12 fresh exports of payments from format version 8. The earlier program accepted them.

**Cause.** Such a receipt needs an ancestor path, but payers keep the digests for one only from version 9 on.

**Fix.** The ledger's roster names the first epoch that started in version 9, and only certificates from that epoch on need a path. [The decision](../../decisions/ancestor-paths.md#payments-from-before-format-version-9) says why no path can be rebuilt.

**Cost.** Up to the first handover after the activation, an upgraded network's receipts keep the weakness of version 8: f dishonest members and one departed key can forge one. The command notes each receipt that relies on such a key.

**Tests.** `membership/receipt_from_before_activation_never_verifies`, `roster_names_the_first_epoch_that_starts_in_version_9`.
