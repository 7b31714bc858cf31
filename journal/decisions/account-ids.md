# Account ids and the parts of a membership

## The problem

One type, `Committee`, was the genesis file, the list of accounts and the list of endorsers. Admissions change the last two, and small firms have accounts
without endorsing. Ids had 16 bits, and every stored record, snapshot, history entry and signed message contains them.

## The decision

`Membership` holds a `NetworkConfig`, an `AccountRegistry` and a `Committee`, so each use says which of them it ranges over. One `AccountId` names a firm in all three.
A second id type for members was rejected: a member is an account that is in the committee, and peers are compared with payers in hundreds of lines.

An id has 32 bits in memory. Encoding it as 32 bits would have needed a second decoder for every released type that contains one. Instead, an id below 65,533 keeps
its 16 bits, and a larger one follows an escape value. No golden file changed.

## What went wrong

- The ledger signs its answer to a query for settlements together with the query, whose member was a bare `u16`. Widening that field changed the signed bytes. The golden test of released signatures found it.
- History keys and forwarded envelopes used the integer's own bytes. The compiler accepts both widths there, so those had to be found by reading.
