# Unverified totals stopped a leader, and exhausted the ledger's threads and memory

**Found by** a model that tested as a dishonest member.

**Cause.** Sparse totals take one byte per pair, and may have 2^20 pairs. Their decoder built the trie at once, before any signature or size was checked.

| How it showed | Before | After |
|---|---|---|
| An unrequested `CutReply` of 15 MiB every second: the member's longest wait for a payment | 10 to 14 s | 0.3 s |
| 70 MiB of upload parts that wait: the growth of the ledger's memory | 1,168 MiB | 79 MiB |
| Unsigned fraud proofs of 2 MiB on 120 connections: the longest wait for a deposit's admission | 24 s | 1.4 s |

Each value after the fix is one run of the finder's script, with the dev profile on a machine with a load average of 60 to 90. The scripts are not in CI, because they assert latencies or need over 1 GiB.

**Fix.** Decoded totals [stay encoded](../../decisions/encoded-totals.md) until one is looked up, changed or hashed. `CutEntry::verify` checks the certificate first, then the certified number of pairs, and only then hashes them.
A proof of shrunk totals verifies its entries before it compares them.

**Cost.** Decoded totals keep their bytes beside their trie until the payer's next batch. A node builds a snapshot's tries on first use instead of at its start. An entry with wrong totals now costs a pairing check, like one with a wrong certificate.

**Tests.** `decoded_totals_are_expanded_only_when_needed`, `totals_whose_number_no_certificate_covers_are_rejected_without_expansion`.
