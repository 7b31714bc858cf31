# Upgrading while payments go on

**Problem.** The handshake demanded an equal wire version, siblings decode each other's records, and a first start marked the data directory for good.
So payments stopped while between 101 and 199 of 300 firms had upgraded, and no node could go back.

## One version instead of three

The first design had three mechanisms: a version per link, a replicated record that activates a disk format among siblings, and a ledger height for signed formats.
It lets a firm use a new disk format early. But every encoder must then know which of three numbers applies, and a broadcast needs one encoding per version.
Signed formats need the ledger anyway, so its number now serves all three.

- A writer uses the active version in its member's view. A reader accepts every version of its program, so members may see the activation at different times.
- A hello and each response of the ledger state the sender's active version. That is all the negotiation that links need. The ledger and its mirror exchange ranges, because the mirror has no view.
- A follower writes an entry before it applies the view that precedes it. So a node tells its siblings of a new active version before it sends such entries, and each declares it in `format-version` before its next write.

A later version must give each changed encoding a new tag or prefix. A node that missed the activation keeps its open peer links, and must drop what it cannot read rather than misread it.

## How many members are enough

| Rule | Fault |
|---|---|
| A quorum | 99 Byzantine members announce a version that they never use. With 101 honest ones that is a quorum, the other 100 stop, and so do payments. |
| Every member | One absent member blocks every upgrade until it is evicted. |
| A vote of the owners | The same 99 vote, and 200 people must fetch offline keys for each release. |
| Every member, or a quorum for one closing window | Chosen. Late members get seven days and an alert, and the ledger's operator can cancel by going back. |

A downgrade can race with the activation by one block. The downgraded node then refuses to run, and loses nothing.

## The check

At first a patch made a second program that changed every message and log entry. A Cargo feature would not go stale, but would leave a fake format in the product.
The scenario `operators/rolling_upgrade` mixes the two under load. It takes a node and the ledger back, checks that no new format appears before the activation and that all nodes use both after it,
and that the earlier program then refuses each directory. No signed format differs between the two programs.
