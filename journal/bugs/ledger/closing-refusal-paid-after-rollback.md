# A payment that was refused as `account_closed` was paid after a rollback

**Found by** a model that saw a payment check call such an id new after a rollback. Another model then reproduced the payment.

**How it showed.** A member without links to the others started closing, and refused a payment. The ledger went down before they had that block. The member was restored, and the client's retry was saved.

**Cause.** A failure was shown without a quorum's backup unless the account was active. A rollback forgets the closing too.

**Fix.** Only a closed account is exempt. Its seal has ended, so a quorum has observed the closing, or views without it are too old for an endorsement.

**Cost.** While a member closes without a quorum, an answer that shows a new failure gets 503, as for an active member, until the closing window ends.

**Still open.** If the ledger then loses every block of that window, no other member has fetched one, and the member loses its disks, no record of the closing or the refusal is left.
Only withholding the refusal would prevent that, and a member that closes alone would then never get its final answers.

**Tests.** The scenario `known/closing_refusal_paid_after_rollback`. With `--lost-ledger` it is an expected failure.
