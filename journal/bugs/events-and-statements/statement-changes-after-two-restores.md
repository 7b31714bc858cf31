# A statement's figures changed silently after two restores

**Found by** two models that tested the ledger's restore and the clients.

**How it showed.** A restore of the ledger lost settlement 1. The member was later restored from a backup that lacked it too. Statement 2 then covered both periods,
under the same event id and without `statement.discarded`. A client that imported it beside statement 1 had the first period twice.

**Cause.** A statement opens with the latest settlement that the member has, but its event's id depended only on the closing one.

**Fix.** No copy of the lost settlement is left, so the earlier figures cannot be rebuilt. They are withdrawn instead: a statement after a gap follows a
`statement.discarded`, and the ids of both depend on the numbers that it covers. Earlier logs replay unchanged, because this is a new record.

**Cost.** The event also appears without a rollback, which a member cannot always notice. It then names only numbers that no client has seen.

**A file that returns.** If a lost file was put back on the ledger, and the member was rolled back after that, the periods separated again under new ids but without a discard.
The member has forgotten the gap by then. A discard after every rollback would change the ids of all statements, and never serving that settlement again would turn a
temporary read error into lost data for everyone. So the ledger stores the numbers per member, in `MEMBER.omitted`, before it sends that member a later settlement without them.
Only the member's own credential causes that. The cost is one small file per member and gap, and a combined statement if that answer never arrived.
If that file is lost too, [nothing records the gap](../ledger/ledger-backup-forgets-omission.md).

**Tests.** `statement_after_a_gap_has_a_revision_that_depends_on_its_numbers`, `returned_files_stay_omitted_only_for_a_member_that_got_a_later_settlement`,
and the scenarios `known/statement_changes_after_two_restores` and `known/gap_discards_later_statements --returned-file`.
