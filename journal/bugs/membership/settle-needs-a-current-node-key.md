# `kupari settle --config` needs a current node key

**Found by** a model that tested membership changes.

**How it showed.** After a freeze, or with the node key deleted, the command failed. Nothing showed that a firm with only its owner key could still settle alone.

**Cause.** The ledger must refuse a frozen key, because its thief would otherwise read every account and use the firm's turn in the checkpoint lane. The owner key already gives the firm a new node key in one block, with no quorum and no running node, and also after it has left. But with a lost key, the error did not say so, and neither did the manual.

**Fix.** The error for a missing `key_file` and the manual name `kupari member rotate-keys`. Letting the owner key sign checkpoints was rejected: it would bring that key online, and the ledger would need a second kind of sender.

**Cost.** None.

**Test.** `membership/owner_settles_without_a_node_key`, of which only `--lost-key` failed before.
