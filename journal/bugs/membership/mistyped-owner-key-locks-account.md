# A mistyped owner key locked the account for good

**Found by** a model that ran an exchange from the manual alone.

**How it showed.** `set-owner-key` accepted a key with one wrong digit, or the contents of the key file. Nothing could leave, redeem or freeze afterwards.

**Cause.** The only check was that the 64 digits are a curve point, which half of all values are.

**Fix.** A key [signs before it counts](../../decisions/signed-owner-keys.md). `kupari keys` prints the key with its own signature, and `set-owner-key`, `--new-owner-key` and `--owner-public-key`
take only that form. The ledger also refuses its own key and the issuer's, which are the other public keys that a firm has at hand. `member confirm` prints an applicant's owner key.

**Cost.** The text has 192 digits. An owner key that an earlier release has printed must be printed again.

**Tests.** `user/mistyped_owner_key_locks_the_account`, `signed_key_with_any_wrong_or_missing_digit_is_refused`, `ledger_key_is_no_owner_key`.
