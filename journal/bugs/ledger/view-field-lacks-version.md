# Formats changed without a new version

**Found by** a model that tested the ledger.

**How it showed.** Commit 59340fe connected to later programs and opened their data. After a ledger restore with a closed account, it could not decode any view. It stopped following the ledger, or repeated `a view has invalid flags`.

**Cause.** The view got `max_seal_outflows` while every version stayed 6. The same happened with `Record::UpdateClaims`, the snapshot's claims and the checksum of `ledger-cut`.

**Fix.** The wire version and both data versions are 7. So is the snapshot's, which replaces a trial decoding.

**Cost.** A network of version 6 upgrades all its programs together. Snapshots of commit 058dd0b, which have claims under version 6, do not open. That commit was never released.

**Test.** `version_6_devnet_keeps_all_its_data_and_pays` requires higher versions after the upgrade of a network that 59340fe wrote.
