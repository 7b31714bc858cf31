# A discard before a lost settlement made clients drop the later statements

**Found by** a model that tested [the fix that added this discard](statement-changes-after-two-restores.md), and by another that read it.

**How it showed.** The ledger lost settlement 1 of 3, and the member was restored. A client deleted all three statements on `statement.discarded`, and then skipped statement 3 as known.

**Cause.** The discard covers every later number, but only the first statement after the gap had a new id. A unit test required that.

**Fix.** The state lists the gaps, and the id of every later statement depends on that list. A restore of the ledger that discards a statement removes its gap.

**Cost.** 16 bytes of state per gap.

**Tests.** The scenario `known/gap_discards_later_statements`, and `statement_after_a_gap_has_a_revision_that_depends_on_its_numbers`.
