# Releases returned as one sum after a rollback

**Found by** the model that [divided the deposits](account-events-divided-differently.md).

**How it showed.** A closed account had releases of 100,000 and 5. After a restore its feed had one event of 100,005, so a client that skips known ids debited 200,005.

**Cause.** An event was the difference between two blocks that the member happened to observe, and the ledger keeps no list of releases or rewards.

**Fix.** Both are always reported once per settlement, with its height. Until then a release is in `unreported_minor`. Dividing them
only after a rollback would be wrong whenever one settlement covers two. A halted ledger has no next settlement, so the rest follows its last statement.

**Cost.** These events come up to one challenge window later. The balance changes at once, as before. The state has one more option.

**Still open.** If the ledger has lost a settlement and the member its copy, no record of the division is left. The documented counting covers that.
No choice of ids can: releases of 100,000 and 5, and of 100,003 and 2, then leave the same data, so they get the same feed. A client that knows only the first event needs
that event's id and amount in the feed, and one that has both 100,000 and 100,003 exceeds the total.

**Tests.** `release_is_reported_by_its_settlement_or_by_a_halt`, and the scenario `known/releases_debited_twice`. With `--lost-settlements` it is an expected failure.
