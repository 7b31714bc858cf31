# Certified rounds prevented the isolation of a batch

**Found by** a model that tested [the isolation](../seals-and-fraud/unendorsable-batch-stops-payments.md).

**How it showed.** A second Byzantine payer had its own skips certified between the failed rounds, and honest payments waited for over 20 s.

**Cause.** Every certificate reset the count of failed rounds, so no two failed in a row.

**Fix.** A failure also counts as repeated if a batch of the round was in an earlier late round. Ignoring only the certificates of isolated rounds
would not do, because a Byzantine batch can also be alone in a shared round.

**Cost.** One digest per payer.

**Tests.** Reductions have replaced the isolated rounds and the count of failed rounds. See `batch_that_one_needed_member_cannot_endorse_is_omitted`.
