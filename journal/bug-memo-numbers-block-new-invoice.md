# Numbers in a memo mark a new invoice as a duplicate

**Found by** a model that tested the fixes of payment files.

**How it shows.** A new invoice is reported as a likely duplicate if an earlier memo to its payee has the same digits, as `Weeks 27 - 30` has for 2730.

**Cause.** By reading: To find listed invoices with spaces, `fingerprint.rs` joins adjacent numbers, and accepts any leading number.

**Open.** No fix was tried.

**Test.** `known/memo_numbers_block_new_invoice`, an expected failure.
