# A power loss destroyed a data directory whose move was confirmed

**Found by** a model that tested the manual's procedures on a network that was founded without the devnet.

**How it showed.** A member's only node was moved to another volume, as the manual said, and the machine lost power after `kupari node confirm-move`. The history file was short, and the member reported a rollback.

**Cause.** Neither `cp` nor `mv` syncs, and the command synced only `durable-end`. The manual also had the original deleted before the confirmation.

**Fix.** The command syncs every file and directory of the copy, its parent and the configuration file. It also refuses a history that ends before the log's snapshot. The manual deletes the original afterwards. A node's start already synced a copy.

**Test.** `operator/confirmed_move_is_not_durable` checks the syncs with strace, and failed without the fix. The finder's script, which needs root and a loop device, passes too. `move_of_a_copy_with_a_truncated_history_is_not_confirmed` covers the refusal.
