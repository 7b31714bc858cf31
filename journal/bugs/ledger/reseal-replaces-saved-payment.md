# A dishonest payer replaced a saved payment after a restore of the ledger

**Found by** a model that tested the ledger's restore with a Byzantine member.

**How it showed.** A seal executed an uncertified batch, and only its payee saw that. After a restore, while the payee was offline, the payer gave the repeated seal another batch with
the same outflow. A quorum ended that seal, and the payee lost a saved or settled payment.

**Cause.** The repeated seal took any candidate with the restored block's outflow as the lost batch.

**Fix.** Only the accepted head and the backup's candidates count toward that outflow. Otherwise the seal needs every member's report or its window, in which the payee submits the lost
seal's header. Usually the restore already has that header from a [stored cut](restore-lacks-settled-head.md).

**Cost.** If neither a node nor the backup has the header or the batch, an honest payer's repeated seal waits for an offline member too.

**Tests.** `quorum_ends_a_repeated_seal_only_with_the_accepted_payments`, which replaces a test that let a quorum end the seal with a resubmitted lock, and the scenario
`known/reseal_replaces_saved_payment`, also with `--settled` and `--no-cut`.
