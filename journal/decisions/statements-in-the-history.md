# Statements in the member's history

## Problem

Each request for a statement read the ledger's files. One truncated file broke the list for every member, an outage of the ledger broke all
exports, and nothing told a client that a settlement had happened. Deposits and payouts had no event, so the feed did not add up to the balance.

## Decision

The leader fetches each settlement once, and records it. The history entry holds the opening and the closing settlement, so one read gives
a statement, and the entry is also the `statement.created` event. By its encoding that is about 15 KB at 300 members, or 130 MB a year with
hourly settlement. Storing only the pairs that changed is smaller, but a search could then not find a payment's statement by bisection.

A cache file on each node was the alternative. It needs its own backup, repair and transfer to a new sibling, which the history already has.

A payment reads `settled` only once its statement is recorded, so that it always names one. The balance's `settled_minor` follows the same
block, because clients wait for it and then look up a payment. Delaying the whole ledger view until the fetch succeeds would have been
simpler, but endorsing depends on that view.

Lists and exports find statements through the search index, on the node that took the request. Only the lookup of one payment uses the id index
on the protocol thread.

## What changed for readers

Version 0.1.0 promised that an export never changes, and therefore left late details out for ever. An invoice number matters more to an
accountant than identical bytes, so now only the figures are fixed.

A penalty and a reward change the bond, not the balance, while entries must add up to the closing balance. Each is therefore a credit and an
equal debit. An entry that is left out of the running balance would have broken importers that check the sum.
