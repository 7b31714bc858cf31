# Fuzzing the peer handlers

## The problem

One member could make every log unreadable, or abort any leader. Reviews, mutation tests, the simulator's random faults and byte mutations had missed that.
Each attack needs a value that is malformed, but has a valid signature or a matching digest, and some need a lock first.

## The design

| Option | Result |
|---|---|
| libFuzzer on the bytes of messages | Not built. It cannot produce a digest, a Merkle path or a signature. |
| A new harness around one node | Not built. It would see neither a relay's victim, nor a follower's decoding, nor the ledger. |
| Lists of actions in the simulator, with LLVM's edge counters | Chosen. The simulator has cheap signatures and every check already. It needs no new dependency and no nightly compiler. |

An action is one number: its low byte selects the kind, and all of it seeds the choices. So a mutation can redraw one action and keep the others, and a failing case shrinks by removing actions.
The cost is speed: a case starts a whole network, and a core runs about 15 per second.

## Does it find the known bugs?

Three processes ran on a build without the fixes, each from an empty corpus for five minutes of a busy machine. The table has the number of the first failing case.

| Bug | Process 1 | Process 2 | Process 3 |
|---|---|---|---|
| [Unreadable log](../bugs/links/malformed-header-corrupts-every-log.md) | Not in 2,968 | Not in 2,602 | 474 |
| [Overflow in the trie](../bugs/links/unsigned-shard-aborts-leader.md) | 202 | 628 | 1,022 |
| [Offset beyond the packed payments](../bugs/links/unvalidated-bundle-is-served.md) | 2,376 | 1,039 | 110 |

The first generator found only the last of these, in 10,898 cases. Its longest malformed list was too short to split a leaf of the trie, and it seldom signed a malformed header at a locked index.
Longer lists and an action that sends a distorted copy of a locked batch were added with those bugs in mind, so the table overstates what it would find of unknown ones. Coverage gives no gradient toward such values.

That build also had the bans of honest collectors and relays, and the signature by a replaced key. The fuzzer found none of them. It sends no bundle of megabytes, and admits no member.
It also missed `peers/one_view_aborts_any_leader`, which a model found by other means while this ran: its networks have no light account.

## What it found

Only one kind of failure, which the protocol allows: a payer that signs in format 2 can leave one of its own receipts out of a page. The payee's feed then reports the later payment first. By reading, the earlier one follows as a missing range.
A receipt of format 2 has no total that would show the gap. A case now ends without a failure at that point.

## How long it has run

With the fixes, it ran for 1.3 core-hours of CPU time in all, on three or four cores. That is short of the eight that were planned.
The final generator had 0.73 of them: 44,445 cases without a failure, which reached about 35,200 of 190,504 edges. Key replacements took effect only in that run.
The edges include every instance of generic code, and the code that only clients, migrations and light accounts reach.

## With every message and transaction

Ten guided processes ran 126,435 cases in 2.9 core-hours, and reached about 44,000 of 205,460 edges each. None failed. The build was from shortly after "Fuzz every kind of transaction and message under coverage guidance", so it lacked the later fixes.

Later runs had two failures. One was a [missing range that overlapped an earlier event](../bugs/events-and-statements/old-format-range-omits-a-sequence.md). The other was the checker's own overflow: a dishonest payer's details added up to more than 2^64, while its row paid 2^64 - 1.
The payee rightly refused the details and reported the row's sum. The checker now limits the details to that sum. Both are stored cases.
