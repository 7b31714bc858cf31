# A restore ignored a seal's maximum outflow in a backup or a fork

**Found by** a model that tested the ledger's restore.

**How it showed.** A [repeated seal](../ledger/reseal-executes-refused-payment.md) paid a payment that was refused as `account_closed`, while its payer was offline, although the restore had that seal's outcome:

1. in a backup, while the members' views came from a build without `max_seal_outflows`;
2. in a view that the payer presented only to a second restore, which discarded it as a fork.

**Cause.** Only the restored view supplied the maximum outflow.

**Fix for 1.** A backup that is an ancestor of the restored block supplies it for each seal that has none in the view. This costs nothing.

**2 is open.** The attempt took the limit from a fork in which the account is closed. It omitted a batch that was locked on the restored chain after the fork, where the account was active again and closed
later. Such a batch can be saved. The state does not record whether a closing began before the fork. Even if it did, another lost block may have ended the seal with a larger outflow. Omitting a saved payment
is worse than this bug, so the attempt was dropped. A payer that stays online is not affected.

**Tests.** For 1, `backup_supplies_the_max_seal_outflow_that_an_earlier_version_omitted_from_the_view`. For 2, the scenario `known/restore_ignores_known_seal_limit` is an expected failure, and
`seal_of_a_discarded_fork_does_not_limit_a_batch_that_was_locked_after_the_fork` fails with the attempt.
