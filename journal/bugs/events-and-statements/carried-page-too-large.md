# A large receipt page never reached a member without a link

A model that tested the system under stress found it. A payee without a link to its payer got the money of three payment runs, but not all their ids.

## Cause

A page took another receipt while it was below 1 MiB. With a full batch's receipt it then exceeded the 7 MiB that a member carries for others, at every retry.

## Fix

A page ends before a receipt that would take it above 1 MiB, unless that is its first.

## Cost

That receipt is built twice.

## Tests

`page_ends_before_a_large_receipt_and_after_a_large_entry`, and the scenario `stress/carried_page_too_large`.
