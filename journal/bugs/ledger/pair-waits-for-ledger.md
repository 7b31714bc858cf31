# A pair stayed without a leader for want of the ledger

**Found by** a model that checked clients' histories under faults.

**Symptom.** With q - 1 witnesses, a pair whose nodes both ran did not pay for the 60 s of each test. In one, the leader restarted and the follower had no link to the ledger. In the other, the
ledger was down and the follower paused for 2.5 s.

**Cause.** Only the voter may claim, and it used only its own link to the ledger. And a proposal gave up the old ballot for good, so two voters that met again could not elect a leader.

**Fix.** Each message between the two carries the sender's latest block and the swap that it waits for, and the sibling submits that too. If neither gets blocks, a voter withdraws a
takeover that no witness has stored, once its sibling is back as a voter of the same ballot.

The ledger may execute a withdrawn swap later. The process that proposed it has acknowledged every write since, so it may still take over. A restarted one may have an older disk.
A takeover's record therefore no longer lets a log resume alone unless that log has a term of the record's ballot.

Rejected: not proposing while the ledger is down, which misses an outage that begins before the next block; and leading the new ballot with the sibling's vote, which puts a ballot
that the ledger has not ordered into a log.

**Cost.** A late swap deposes the leader, which claims again. A node that crashes between its takeover and its first write waits for its sibling. The model of two nodes has no withdrawal; the random tests of the code do.

**Tests.** `voter_without_the_ledger_claims_through_its_restarted_sibling`, `reunited_voters_continue_without_the_ledger_and_survive_their_late_swap`,
`late_swap_of_a_withdrawn_takeover_does_not_let_an_old_disk_lead`, and the scenarios `history/follower_without_ledger` and `history/pause_during_ledger_outage`.
