# The upgrade debited a lost payment twice, and a feed through version 3 did not add up

**Found by** a model that tested the upgrade.

**How it showed.** A rollback under 0.1.0 lost the id of a withdrawal of 500. A client then read its balance and cursor. The upgrade appended a
`payment.unrecovered_range`, and the client subtracted 500 again. A member that had run data version 3 in between got no event at all, for that
withdrawal or for a deposit under 0.1.0, so its feed did not add up.

**Cause.** Commit e24e5dc reported an amount that every later balance already excluded as a new debit. It found the amounts only while it migrated a
version 2 snapshot, so it missed later snapshots, and siblings with different snapshots disagreed.

**Options.** One client starts from a balance, and another from the beginning of the feed. They read the same events after the upgrade, and only the
second needs the amount. A flag on the old type would still mislead programs that do not know it. Inserting the event at the rollback would change a
feed that clients have read. Undoing the commit would leave the feed wrong.

**Fix.** That commit's mechanism is removed. On a network that 0.1.0 founded, the leader adds up the feed in the background, compares it with the state, and
records each difference once as `feed.corrected`. Programs skip unknown types, so those that follow a balance are right without a change.

**Cost.** A new event type, which a client that sums the whole feed must handle. One read of the history at up to 2,000 events per 10 ms, which a
change of leader starts again. The feed of a member that ran version 5 keeps its `payment.unrecovered_range`.
Deposits at a direct upgrade [followed later](upgrade-credits-deposit-twice.md).

**Tests.** `only_amounts_without_an_event_are_corrected`, and the scenarios `known/upgrade_debits_range_twice` and `known/upgrade_omits_unrecovered_range`.
Both take `--via BINARY` for an intermediate release.
