# The feed omitted payments whose ids were lost under 0.1.0

**Found by** a model that tested the operator's tools.

**How it showed.** A rollback under 0.1.0 lost a withdrawal's id. After the upgrade the feed exceeded the balance by its amount.

**Cause.** 0.1.0 had no `payment.unrecovered_range`, and its log must replay to the same history.

**Fix.** The first one appended a `payment.unrecovered_range` at the upgrade, which other clients [debited twice](upgrade-debits-range-twice.md).
The amount is now a `feed.corrected`.

**Tests.** The scenario `known/upgrade_omits_unrecovered_range`.
