# A restore of the ledger forgets which settlements it left out

**Found by** a model that tested [the fix for a returned settlement file](../events-and-statements/statement-changes-after-two-restores.md).

**How it showed.** The ledger lost `1.settlement`, and a restored member got one statement for periods 1 and 2. The ledger was restored from a backup that had the file,
and the member was restored again. The statement split without a `statement.discarded`.

**Cause.** Only `MEMBER.omitted` records the gap, and a backup that has the lost file precedes that record.

**Still open.** Both parties to the gap have then lost their record of it. A fix needs each member's gaps in the signed view, and must delay the answer until other members
have stored that view. It was not attempted. An operator can keep the `.omitted` files, which count only if the restored chain has their block.

**Tests.** The scenario `known/ledger_backup_forgets_omission` is an expected failure.
