# A discarded ledger block aborted a member's nodes, and its feed did not add up

**Found by** a model that tested the ledger.

**How it showed.** One member had fetched blocks that a restore then discarded. If they had a settlement, each read of the feed or the statements
aborted the node, also after a restart. If they had a deposit, the feed credited it again when it was repeated.

**Cause.** The member assumed that the ledger's sums only grow. It opened the next statement with the discarded settlement, and the subtraction
overflowed. It ignored a sum that decreased.

**Fix.** When the member observes a view that has discarded its block, it reports each decrease as a reversal, and discards the statements from the
fork on. It also discards a statement that the next settlement cannot follow. The list of statements and the lookup of a payment's statement skip
discarded ones. Clients deduplicate events by id, so later account and statement events have a revision number in theirs. Statement figures saturate.

A reversal inside the next statement was rejected: it needs negative figures, and leaves two members with different statements under one number.

**Cost.** Five event types, one more index lookup per statement of a settled payment, and 16 settlements in the state: by their encoding, about 120 KB
with 300 members. A member that must go back further discards all statements and copies them again.

**Not covered.** History is append-only. A statement that an earlier release opened with a discarded settlement is readable, but does not satisfy its
equation and cannot be exported, and a deposit that such a release reported twice stays so, under one event id.

**Tests.** `leader/statements/tests.rs`, and the scenarios `discarded_settlement_aborts_nodes` and `discarded_deposit_counted_twice`.
