# Nobody noticed two conflicting certificates

**Found by** a model that reproduced the documented limits on real processes.

**How it showed.** A dishonest payer and a member whose disk had been overwritten with an old copy certified two payments of one deposit. After the
partition ended nobody was slashed, the ledger did not halt, and most nodes had no warning.

**Cause.** Members compared a certificate only with their own head, and only if catch-up happened to bring it. Catch-up compares indexes, so it brings
nothing at an equal index, and it silently dropped the batches of a longer branch. A proof of shrunk totals slashed the payer but did not halt.

**Fix.** `leader/audit/certificates.rs` has members show each other certified heads: one per second, and at once after a contradiction. The receiver
compares them with its head, recent batches and receipts, and the two then descend to the first conflicting pair. A proof of shrunk totals now halts
too: it shows the same failure, and may be the only proof left once the recent batches are gone. A batch on another head is now `Behind` and not
`Invalid`, because the honest members of the two branches would otherwise ban each other.

Sending a digest of every head with each announcement would find an idle fork in seconds instead of minutes at 300 members, but would quadruple that traffic.

**What cannot be fixed.** A member that endorses both headers after an unnoticed rollback produces the same two signatures as a dishonest one, so the ledger
slashes it too. A conflict also stays unproved once no member holds one of its certificates. No payee has lost money then, or its total would have shrunk.

**Cost.** A new message of about 0.7 KB per member and second, and up to two history lookups for each.

**Tests.** `members_on_different_branches_find_the_first_conflicting_certificates`, `shrunk_totals_are_rejected_in_a_checkpoint_and_slash_as_a_proof`,
and `tests/scenarios/seals/repro_conflicting_certificates_unnoticed.py`.
