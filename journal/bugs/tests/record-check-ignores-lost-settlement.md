# The record check failed if one member lacked a lost settlement

**Found by** a CI run of `history/record_under_overlapping_faults`.

**How it showed.** One member had payments in its statement 4 that the others had in statement 3.

**Cause.** The test erases the ledger's disk once every member has its latest block, which can be before a member has copied that block's settlement.
That member's next statement covers both periods, as docs/treasury.md says. The checker accepted the gap, but still required equal numbers from both parties.

**Fix.** Two numbers may differ only if one is in a gap of the other's member, and two of one member only after its rollback. The check of gaps is unchanged: the ledger must have lost the settlement,
and the member must have no durable copy. The parties' numbers still differ in that case, since members do not exchange their settlements.

**Tests.** Three records with a forced gap failed the old checker in the same way, and pass the new one. `known/parties_name_different_statements` is the
expected failure for the differing numbers.

**Why that stays open.** A view has only the latest settlement's boundaries. If the ledger loses two settlements and their only holder is offline, nothing else shows which of them had a
payment, so the payee could only guess, or wait for that member without a bound. A member that is online could return its part, but it stores that without the ledger's signature,
so it could invent another member's statement. Storing and returning signed settlements would cover that case, and was not built.
