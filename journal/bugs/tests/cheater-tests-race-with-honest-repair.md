# Two tests with a cheater raced with the honest members' repair

**Found by** CI on a busy machine. Both failed with "did not answer within 30s".

**`consecutive_disk_losses_give_a_double_spender_one_certificate`** waited until each wiped member was ready. That takes until the cheater is overdue, and in the same block the member requests a handover. When that handover finished, the members endorsed in epoch 1, which the cheater does not read.
The test now waits only until the member endorses again and abstains on the cheater alone. It lets the cheater become overdue behind its last partition, where neither member has the quorum to request a handover. Its assertions are unchanged. A [later change](tests-race-with-signals-and-windows.md) prevents the request altogether.
A first version stopped the ledger instead. A review found that it no longer showed that an abstention outlasts the grace period.

**`batch_in_a_second_late_bundle_is_endorsed_but_its_conflicting_header_is_not`** had the cheater certify its own batch after a restart. If the restart took over 2 s, the endorsers had finished that batch themselves, and a bundle of certified batches gets only an announcement. That cause is from reading.
The test now goes on when either has certified the batch.

Each passed ten times on a busy machine.
