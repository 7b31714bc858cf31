# A killed restore lost the credits of the fork in its directory

**Found by** a model that tested the operator's tools.

**How it showed.** `kupari ledger restore` was killed between its writes of `transfers/0` and `state`. Its repeat reported that it had kept the transfers of the fork, but a confirmed credit was gone.

**Cause.** The restore overwrote the files that the stored state referred to. The state has only their count, so the repeat joined the fork's state with the winner's transfers.

**Fix.** A restore that discards a chain first commits a state that contains its transfers. Only then does it write the files and the usual state. A separate journal file was rejected, because it would outlast a backup that is copied over the directory.

**Cost.** One more write of all transfers per restore, and a second layout of `state` in data version 6.

**Tests.** The scenario `known/killed_restore_drops_fork_credit`, with a kill after the write of the transfers.
