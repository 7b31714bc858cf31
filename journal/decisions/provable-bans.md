# A member is banned only for what it provably did itself

## The problem

A ban cuts a member off for a minute, so a few bans of honest members stop payments. Three attacks caused them, and members that had missed an admission or a key replacement caused them without any attacker.
A grace period of 10 s excused eight errors about the number of accounts. It started once per connection, so it was over by the second admission.

## The audit

| Error | Can an honest member cause it? | Now |
|---|---|---|
| Unknown payer, payee or collector; a list, a relay task or a message size for another number of accounts | Yes, after an admission | Dropped |
| Certificate of an unknown epoch, also in an audited head or a cut entry | Yes | Dropped |
| Payer's signature in a cut, a receipt, an audited head or an objection | Yes. A later key may sign an earlier header again, and the sender only relays it. | Dropped. A cut is asked for again with the sender's view. |
| Payer's signature in a submission | Only if the receiver's view lacks the key of the link, or the generation | Banned otherwise |
| Reported lock without the recovering member's own signature | Only if its view lacks its own key | Banned otherwise |
| Returned failed ids with an invalid tag | Yes, if an earlier key was lost or stolen | Banned only while the member has its first key |
| Payer's signature in a bundle | No. An aggregator bundles only active generations, whose key the certificate's epoch determines. | The aggregator is banned, never the collector |
| Invalid sums of a collector | Yes | That collector's sums for that aggregator are dropped |
| Copy of a bundle that is malformed or too large | Yes, as a relay of format version 8 | The member that announced it is banned |
| Malformed or unordered batch, bundle, notice, plan, reduction or page; a batch that contradicts its parent; an invalid share, or an invalid certificate of a known epoch | No | Banned |

## Options

- **A grace period for each error.** No period is safe, because a member cannot know that it has the latest roster.
- **Defer the ban until a later block shows the same roster.** That is sound, but takes up to a block interval, fails without the ledger, and needs state per peer.
- **Never ban for what a roster explains.** Chosen. A ban only saves work. Each of these checks is linear in the message, or happens once per request of the receiver, or is charged to the sender's allowance.
  A member that sends such messages costs no more than one that sends valid and useless ones.

## Cost

A dishonest member that answers with an invalid signature stays among the peers that are asked for a cut, like one that gives empty answers.
