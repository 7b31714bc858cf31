# The console paid an invoice twice, or called another invoice paid

A model that used the console as a clerk found it. `INV-42` was paid after `INV-0042`. `2027-11-2` was "already paid" after `2027-1-12`.
Two clerks who paid at once, one under Invoice and one under Reference, paid twice. After lost disks, a forgotten invoice was paid again.

## Cause

`simplify_text` dropped zeros only at the start of a text, and dropped every separator. The derived id had the amount only for a reference.
The payment check took a history with forgotten payments for complete.

## Fix

No single normal form works, because sameness is not transitive: `2027-001` is both `2027001` and `2027-1`. Keeping the separators would
have lost the first pair. So `is_same_identifier` compares two forms, and the index has a key for each. Punctuation may be omitted but not
moved. Spaces may move, because long references are printed in groups of four or five. With an equal amount, moved punctuation still
warns: a needless warning costs a tick, and a missing one a payment.

The derived id is only a lock between clerks, so it must be equal for all of these spellings. It ignores the field, the amount and every
zero, and `duplicate_of` decides whether the payment that holds it is the same invoice. It is a hash, because a payee could take `11` for
the number of invoice `1001`. Payments of earlier consoles are recognized by their invoice or reference, not by their id.

The node refuses a check while payments are forgotten, and the console shows its reason.

## Cost

Each node rebuilds its search index once. A text with a padded inner number has two postings. Automatic ids are no longer readable.
A page that was loaded before the upgrade derives other ids, so it does not exclude a simultaneous payment from a new page until it is reloaded.

## Tests

`console/test/duplicates.test.js`, `console/test/rollback.test.js`, and the unit tests of `kupari_types::text`.
