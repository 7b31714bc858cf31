# Account events did not add up after the upgrade from 0.1.0

**Found by** a model that tested the operator's tools.

**Symptom.** After deposits of 777 under 0.1.0 and 11 after the upgrade, the feed had one event, with `amount_minor` 11 and `total_minor` 788.

**Cause.** The leader took the changes in the migrated view as reported, but 0.1.0 had no account events.

**Fix.** A migrated view counts as having no reported change, so the first later block reports everything since genesis. Until then the
deposits and releases are in `unreported_minor`. That depends only on the stored view, so a change of leader neither repeats nor omits the events.

**Limit.** A member that has already run 7c15b4f after 0.1.0 has no migrated view any more, and gets a [`feed.corrected`](upgrade-debits-range-twice.md) instead.
That has since [replaced this fix](upgrade-credits-deposit-twice.md).

**Tests.** The scenario `account_total_after_upgrade`.
