# One batch stopped everybody's payments

**Found by** two models, which tested the core protocol and seals with dishonest members.

**How it showed.** While f members endorsed nothing, one of them kept submitting a valid batch that one honest member could not endorse. That member
had not seen the block that the batch named, lacked its inflow, abstained on its payer, or had merged past it. The batch joined every bundle of
every aggregator, and honest payments stayed `pending` or took over 10 s.

**Cause.** An aggregator isolated a payer only for a recognized reason: a conflicting header, f + 1 objections or an outdated head. A member
that was behind said nothing at all. Even a payer that collected its own quorum bundled its batch with whatever others had submitted to it.

**Fix.** A member that is still behind after half a timeout names the batches in a `Defer` message. That is not a `Refuse`, because f + 1 members
that lag under load would then have honest payers isolated for a minute. When a round fails, the aggregator bundles the named payers apart whatever the
reason, and repeats the round. An objection without evidence can be false, so it counts only after a failure, for at most f payers, and at first for one
timeout. After two failed rounds in a row, an aggregator bundles its own batch alone, which depends on no objection.

**Cost.** A new message. An attacker still fails about three rounds per payer and aggregator, and then one a minute. Members that also object falsely
can have honest payers bundled apart, which delays those by seconds.

**Tests.** `batch_that_one_needed_member_cannot_endorse_is_bundled_apart`, and in `tests/scenarios`: `seals/repro_behind_batch_stops_payments.py`,
`seals/repro_fork_stops_all_payments.py`, `core/repro_abstained_payer_stops_all_payments.py` and `core/repro_stale_batch_spoils_bundles.py`.
