# The feed omitted payments whose ids were lost under 0.1.0

**Found by** a model that tested the operator's tools.

**How it showed.** A rollback under 0.1.0 lost a withdrawal's id. After the upgrade the feed exceeded the balance by its amount.

**Cause.** 0.1.0 had no `payment.unrecovered_range`, and its log must replay to the same history.

**Fix.** The state counts the outgoing amounts without an event, from replayed records and from the history scan of a version 2 snapshot. The leader reports each once.

**Cost.** One field in data version 5. The scan no longer stops at the first rollback. The range starts at sequence number 1, because the exact one was not kept.
A client that had booked those payments before the rollback must count the range against them.
A member that already has a snapshot of version 3 or 4 is not scanned, and keeps the difference.

**Tests.** The scenario `upgrade_omits_unrecovered_range`, and `migration_finds_outgoing_amounts_without_an_event`.
