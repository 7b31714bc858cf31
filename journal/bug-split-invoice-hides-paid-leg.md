# An invoice with thousands of legs hides another payment of it (open)

**Found by** the model that wrote [an earlier fix](bug-own-leg-hides-paid-invoice.md).

**How it showed.** A file scheduled 4,098 legs, and a clerk paid one more by hand, without `leg`. The file was sent again with that leg, and `--yes` paid it.

**Cause.** The legs need two check requests. The member returns a leg of the other request as the duplicate, which the command excuses as the file's own.

**Not fixed.** Excusing no leg of such an invoice would stop an interrupted run from resuming. A complete fix needs a check that returns pages of duplicates.

**Tests.** `known/queued_leg_hides_paid_invoice --many-legs`, an expected failure.
