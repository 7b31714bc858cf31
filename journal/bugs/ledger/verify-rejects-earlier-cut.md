# `verify` rejected an intact backup of an earlier program

**Found by** a model that tested the latest fixes of the node.

**How it showed.** `kupari verify --directory` without `--config` exited 1 for a backup that an earlier program took after a seal.

**Cause.** The [checksum of `ledger-cut`](corrupt-backup-cut-replaces-intact-cut.md) was mandatory without the ledger's key, and earlier programs wrote none.

**Fix.** Such a file is decoded and accepted with a warning. A file with a wrong checksum still fails, because decoding rejects its four trailing bytes.

**Cost.** A flipped bit in a file without a checksum may be found only by `verify --config`, `backup` and `restore`, which verify the signature.

**Test.** `ledger_cut_without_a_checksum_is_accepted_without_a_committee`.
