# A replaced node key could complete a forged receipt

**Found by** a model that read the decision on ancestor paths.

**How it showed.** By reading: once a frozen key's last epoch has expired, it no longer counts toward f. It could complete the certificate of a rival header, and `kupari receipt verify` asked for no further proof.

**Cause.** The roster did not say when an epoch had expired. In an upgraded network, all epochs that started in version 8 were exempt too, although those that retire later get timestamps.

**Fix.** The roster has the first epoch that has not expired, and a key without a later one counts as unbonded. That also covers a slashed member, whose bond never returns and whose key was therefore trusted for good. Only epochs that retired in version 8 stay exempt. For those no fix can exist that keeps genuine receipts valid, because [nobody kept a proof](../../decisions/ancestor-paths.md#payments-from-before-format-version-9).

**Cost.** A verifier with a recent roster refuses a file that was exported before its timestamp, as it does after a departure. It must be exported again.

**Not fixed.** A payee that is down for the whole closing window, and whose payer has left, has neither proof. The ledger and the other members keep only heads, so nobody holds what would tell its receipt from a forged one. Keeping every digest would take 8 GB a day.

**Tests.** `membership/replaced_key_proves_receipt`, `membership/receipt_from_before_activation_never_verifies`, `roster_lists_a_frozen_key_as_unbonded_once_its_last_epoch_has_expired`, `key_of_a_slashed_member_is_unbonded_once_its_last_epoch_has_expired`.
