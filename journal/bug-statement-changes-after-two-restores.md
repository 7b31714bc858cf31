# A statement's figures changed silently after two restores

**Found by** two models that tested the ledger's restore and the clients.

**How it showed.** A restore of the ledger lost settlement 1. The member was later restored from a backup that lacked it too. Statement 2 then covered both periods,
under the same event id and without `statement.discarded`. A client that imported it beside statement 1 had the first period twice.

**Cause.** A statement opens with the latest settlement that the member has, but its event's id depended only on the closing one.

**Fix.** No copy of the lost settlement is left, so the earlier figures cannot be rebuilt. They are withdrawn instead: a statement after a gap follows a
`statement.discarded`, and the ids of both depend on the numbers that it covers. Earlier logs replay unchanged, because this is a new record.

**Cost.** The event also appears without a rollback, which a member cannot always notice. It then names only numbers that no client has seen.

**Still open.** If a lost file is put back on the ledger, and the member is rolled back after that, the periods separate again under new ids but without a discard.
The member has forgotten the gap by then. Two fixes were considered and not built. A discard after every rollback would change the ids of all statements.
A ledger that never again serves a settlement that it once left out would turn a temporary read error into lost data.

**Tests.** `statement_after_a_gap_has_a_revision_that_depends_on_its_numbers`, and the scenario `known/statement_changes_after_two_restores`.
`known/gap_discards_later_statements --returned-file` is an expected failure.
