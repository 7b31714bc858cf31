# Admitting members

## The problem

Every list in a member's state, a cut and the ledger's view is indexed by account, and had the length of the genesis file. A firm had to be able to join without a restart or an edited file at any other member.

## The id of the payee of withdrawals

The id after the last founder names the ledger in signed headers, so the first admitted member cannot have it.

| Option | Result |
|---|---|
| Move the ledger to a reserved id | Changes the meaning of signed headers and stored totals. Not built. |
| Map ids to indexes | Changes every access to a list, and a missed one reads another member's entry. Not built. |
| A closed account without keys or funds at that id | Chosen. Ids still index lists. Code that shows accounts to users iterates over the firms only. |

## Growing a member's state

A log record adds the accounts, so every node of a member, a snapshot and `kupari settle` agree on the lengths without the ledger. The leader is then built again, as for a new committee, and acts only once that record is committed.

The ledger may fail after it has shown the admitting block to one member. That member would then sign payments that the others cannot validate. So members send each other the ledger's signed roster, and take its accounts from any peer.
They take an epoch for signing only from a view. For 10 s after the accounts change, invalid data bans nobody, because a peer's lists may still have the earlier length.
A list can also overtake the roster, so in a network with applications or admitted members, a message that only fits another number of accounts is dropped without a ban.

## Joining the committee

An admitted account pays and is paid at once, and enters a handover only after its own `Ready`. Otherwise a vote for a firm whose nodes never start would raise the quorum. It sends that once its chain has a header, because only then can it detect a loss of its disks.

## Addresses

| Option | Result |
|---|---|
| Records that members gossip | Works without the ledger, but needs its own storage, ordering and limits. Not built. |
| Records in the ledger's view | Chosen. Every node already fetches, verifies and stores that view. A move during a ledger outage still needs the address books. |

A published address is chosen by another firm, so a node dials it only if it resolves to a public IP address.

## What the simulator found

Scripted admissions passed, on real processes too. Random faults then found that an admitted pair could not verify its own earlier claims before its first handover, so a restart in that time stopped it for good.
They also found that a node stopped settling until its log had committed the new account.
In a joint epoch, one invalid share could also keep an aggregator splitting an empty group of shares for ever, because it compared their count with one committee's quorum.

## A rollback that was not false

One of 60 seeds reported a rollback of an admitted pair that had lost no write. We suspected the admission, and the product. Neither was the cause.
The pair's leader had sent a takeover to the ledger, and lost its disk 20 ms later. The record named that node as the sole writer, so its sibling could not know that nothing was written, and rightly reported a rollback.
The simulator had allowed the disk loss because it observed only the swap transaction of the founders' committee. It now observes both, and that seed passes at the commit where it failed.

## The review

Admission had relaxed three of the simulator's checks. Each now derives its exception without the product's help:

| Check | As relaxed | Now |
|---|---|---|
| A sole writer has a witnessed claim | Any record on the ledger counted, even the pair's own swap. | A quorum of one of the committees so far has stored the record. |
| A payee is valid | Any admitted payee could be refused, at any time. | Only if no node had committed the account when the call was sent. |
| A member's first statement | Its number came from the view, which the product computes. | It follows the settlements that lack the account. |

The second led to a wrong answer: a follower that lagged gave the permanent `unknown_payee` for a payment that its leader had accepted. It now asks the leader for the number of accounts first.
A message for another number of accounts was never a reason for a ban once an application existed. It is now excused for 10 s per connection.
