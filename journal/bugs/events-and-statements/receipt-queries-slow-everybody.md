# One member's receipt queries slowed every payment

A model that tested the system under stress found it. Fifty ten-byte queries per second raised the median finality between honest members from 17 ms to 4 s.

## Cause

A page was limited by the stored size of the history that it read, and charged by the size of the answer. Similar payments are delta-encoded, so an
empty answer could decode 140,000 payments on the protocol thread. Audits read the history in the same way.

## Fix

A page ends after 1 MiB of decoded history. Receipt queries and audits are charged for what they decode, both to the peer and to the step. A
long audit continues in a later step.

## Cost

A member scans its history for one peer at about 16 to 20 MiB of decoded entries per second at most, which follows from the limits in `leader/jobs.rs`.

## Tests

`page_ends_before_a_large_receipt_and_after_a_large_entry`, and the scenario `stress/receipt_query_flood`. In one run of it the median was 15 ms, and the p99 about 195 ms.
