# The receipt of a full batch could not be imported

Two models found it, one that tested the clients and one that tested as an outside user. An exported receipt of 8.6 MB got 413 from the payee's node.

## Cause

Receipts had the body limit of bulk requests, 8 MiB. A batch may have 5 MiB of texts, to which lengths, paths and Base64 add.

## Fix

The limit follows from the limits of a batch, and is 10.5 MiB. The nginx example allows 11 MiB.

## Cost

None.

## Tests

The scenarios `clients/own_receipt_too_large_to_import` and `outside/exported_receipt_exceeds_import_limit`.
With header format 3, the exported receipt has only 2 kB, so both had stopped reaching the limit. The first now also imports it padded to 8.6 MB.
