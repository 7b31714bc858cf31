# Decoded totals stay encoded

## The problem

Decoding a payer's totals took 16 times their size in memory, and about 0.3 s per MiB. [Anybody could cause that](../bugs/links/unverified-totals-are-expanded.md).

## The options

| Option | Verdict |
|---|---|
| Bound the pairs by the known accounts | A decoder has no roster, and an honest peer may know more accounts. Dense totals would still expand. Not built. |
| Drop unrequested replies and banned members' messages before decoding | One `Announce` makes a node request a reply, and it does nothing for the ledger. Not built. |
| Count the decoded size in the ledger's lanes | It bounds the memory, but not the time. Not built. |
| Check the syntax when decoding, and build the trie on first use | Chosen. It covers every message and transaction with totals, and changes no format. |

## The cost

No type prevents new code from expanding unverified totals. Encoding, comparing two decoded values and iterating do not expand them.
