# Designs that were built and left out

Each commit is in this branch's history, through a merge that takes none of its changes.

| Commit | Has | Entry |
|---|---|---|
| 0c97e766 | A second batch per tick, other orders of shards, more parity, and the trace that compared them | [Busy machines](../decisions/busy-machines.md) |
| f4ab779b | The other responses to congestion | [Congestion](../decisions/congestion.md) |
| f21c846b | Compact copies of bundles on one machine | [Shared cores](../decisions/shared-cores.md) |
| ea9b5781 | Payees that poll for hidden certificates | [Repair under attack](../decisions/repair-under-attack.md) |

The two designs below were first left out, and later repaired and included.

## Repair under attack (5cf87a1c)

It hedges cut requests, detects censorship, and lets a payer use backup slots at once after it has left a late primary. In the simulator none of the 13 attacks then builds a backlog.
On 100 machines, `stall`, `censor` and `combined` still had a p99 of 2.8, 5.2 and 11 s, and six attacks gave no figure. Its own entry, `repair-under-attack.md` in that commit, has the details.

The question was whether it costs an honest network anything, because early slots have caused retry storms before. The builds alternated on one cluster with three sites 80 ms apart, for 60 s each at 6,000 payments/s.

| Build | p50, ms | p99, ms | Worst window, ms | Slowest payment, ms |
|---|---|---|---|---|
| Without it | 276, 278, 280 | 534, 502, 594 | 586, 594, 744 | 1,779, 3,295, 1,911 |
| With it | 275, 279, 293 | 699, 472, 632 | 2,808, 584, 1,039 | 8,305, 2,025, 2,933 |

Three runs do not prove a difference, but the tail was worse in two. The merged build also failed `offline_payee_keeps_the_ids_beyond_its_locked_prefix` and `uneven_networks_recover_from_overload_and_outage`.
[A later design](../decisions/repair-under-attack.md#the-second-design) takes the repair without the changes to the slots.

## The light node and its gateway (653b8dcd)

Light accounts receive, pay, cancel and replay a lost disk with it, on real processes. [An independent check](../reviews/membership-and-light-accounts.md) found no double payment,
but two losses of ids, stalls after a member's rollback, receipts that do not verify, and a restore that fails. So only the [ledger's and members' side](../decisions/light-accounts-rules.md) is in the program.
