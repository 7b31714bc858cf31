# Suspicions about the feed, the backfill and the audit

A model examined these by reading the code. None of them was run.

| Suspicion | Verdict |
|---|---|
| A fetch that starts at `complete_sequences` skips a receipt | Refuted. That number is stored only while the history's total equals the cut's, and amounts are positive, so nothing below it is missing. It lives no longer than the leader. If a payment did appear below it, the range would start at the first unaccounted number, and the query for that hole would fetch its details. |
| `lost_until_sequence` is too low for payments that the member learns of later | No trigger found. An outgoing fetch starts only after the recovery's skip has voided every forgotten header. The sum that `finish_outgoing` leaves comes from the current cut, so a retry would be refused all the same. |
| A banned payer suspends the timeout of its payee's feed | True, but it gains nothing. That needs a rollback of the payee and no later payment, and the payer gets the same documented wait by disconnecting. Statements use the fetch's own timeout, which is not suspended. |
| Two wrong clocks, also in turn, make a payment due early | True, and no vote among three sources can prevent it. A sample is its source's vote until the next one arrives, and two wrong votes look like two right ones. Requiring all three would let one wrong clock stop every payment. |
| A double spend goes unproved | True within the fault model, and only one of its headers is ever certified. A rival in another session cannot be evidence, because an honest member signs one after a rollback. Proving the other cases would need every member to keep every header for good. |
| Benchmarks under overload ended with `WrongSettledBalance` | A slow ledger [gave that violation](../bugs/ledger/stalled-ledger-called-wrong-balance.md), which a later run confirmed. |
| One read of the feed scans any number of entries without events | True, and [fixed](../bugs/events-and-statements/event-read-stalls-leader.md). |
