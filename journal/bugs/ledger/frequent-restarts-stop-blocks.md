# A ledger that restarted often made no block

**Found by** a model that read the rule for the first block after a start.

**How it showed.** There was no block while each run was shorter than 5 s, or the machine rebooted within each block interval.

**Cause.** Each start waited 5 s for the nodes again, and the block's age rested on the uptime, which a reboot resets.

**Fix.** A waiting ledger adds its wait to the file `block-wait` every 250 ms. That sum bounds the block's age from below, whatever reboots, and counts toward the 5 s.

**Cost.** Four small synced writes per second until the first block. A backup that was taken during that wait shortens it for a ledger that starts from the backup.

**Test.** `short_runs_add_up_to_one_interval_for_each_block`.
