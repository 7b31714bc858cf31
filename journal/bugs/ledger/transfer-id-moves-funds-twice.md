# A deposit or credit id moved funds twice, or not at all

**Found by** models that tested the ledger and its restore.

| How it showed | Cause | Fix |
|---|---|---|
| One credit id with two members credited both | The key included the member, although the issuer sends every credit | A known credit id is rejected for another member. Pairs that an earlier release executed still load, and each is redundant when repeated |
| After `--forget-ids`, a restore from an older backup lost other ids without an error | The check compared counts, and forgetting lowered the count | A forgotten transfer keeps an entry with an amount of 0, so the count never decreases |
| A restore ignored the ids in a backup of 0.1.0 | It read `transfers/`, which that release lacks | It takes the transfers of the stored contract |
| A restore adopted the id of an uncommitted credit, whose repeat was then confirmed and moved nothing | It read `transfers/` beyond the stored state's count | The same. Without a state, the last block in the files is left out, unless the view has it |

**Cost.** One more map entry per credit. After one `--forget-ids`, each later restore needs the option too, unless its backup has those ids.
A count that an earlier release has already lowered cannot be corrected, because no view records it.

**Tests.** `credit_id_is_unique_across_members_and_deposit_id_is_not`, the tests in `kupari-ledger/src/restore/tests.rs`, and the scenarios
`credit_id_moves_funds_twice`, `restore_loses_ids_silently`, `restore_ignores_version_1_ids` and `restore_revives_uncommitted_id`.
