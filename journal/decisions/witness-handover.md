# A pair's witnesses across a change of the committee

This design is model-checked. [A later entry](building-the-handover.md) says where the code differs.

## The problem

A two-node member fails over through a [register](witness-register.md) that the other members store. When the [committee changes](committee-handover.md), a quorum of old witnesses
and a quorum of new ones need not share a member. Each node could then take over through one of them.

## The rules

- The witnesses are the old committee until the handover ends. Requests, replies and swaps on the ledger name a committee, and count only in it. A claim never changes its committee.
- Terms order by [key version](owner-keys.md), then by committee, and then by number.
- Once a witness has seen the committee start to change, its replies are partial, so a claim also needs the ledger.
- A witness's report carries the pairs' signed records, merged from at least half of its nodes after they have stopped giving complete replies. The ledger keeps the highest.
  A request to swap is not a signed record, so nobody can replay it as one.
- A witness merges the ledger's records before it replies for the new committee.
- With the ledger, a pair in the committee needs q - 1 replies, and one outside it needs q.
- Proposing a record and finishing a takeover each need a view that is younger than half the closing window.

Three rules are not modelled. Witnesses ignore seals, closings and handovers that keep the committee. A witness that has lost its registers counts toward f, and still reports. Recoveries query the witnesses' committee.

## What the search found

It found no hole in these rules. It confirmed the order of terms: with the committee first, a thief signs a record for the new committee with the frozen key, and neither node can take over again (`TermsOrderByKeyVersionFirst`).
A prototype had two more rules that were not needed, because a handover has no timeout and the claimant checks its own view: reports carried promised terms, and complete replies needed a fresh view.

## The model

`cargo test -p kupari-models witnesses -- --nocapture` prints each search and trace. Add `--ignored` for the larger ones. Each of the 10 rules in `witnesses/rules.rs` has a mutation that fails.
The model checks that at most one node writes, that no stale node takes over, and that some node can take over from every state.

| Configuration | States |
|---|---|
| The only honest witness is replaced, without or with a thief | 32,099 |
| The same, if that witness has three nodes, or with three claims | 51,959 and 162,963 |
| On request: one of four is replaced, with three claims | 4,020,053 |
| On request: one of four is replaced, and a witness has two or three nodes | 2,655,431 and 4,552,251 |
| On request: both honest witnesses are replaced | 1,985,553 |
| On request: a fifth member joins, or the pair does | 370,465 and 471,553 |
| On request: one of four leaves, or the pair does | 182,504 and 105,199 |

It has one handover, and no logs, restarts or lost registers. It starts after the joint recovery that follows a freeze.
That a claim keeps its committee, that the committee orders before the number, and that a swap request is no record are fixed in the model, and have no mutation here.
