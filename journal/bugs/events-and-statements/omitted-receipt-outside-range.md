# A missing range has the amount of a payment outside it

**Found by** the simulator, whose checker excuses it for a dishonest payer.

**How it showed.** A payer paid 1, 20 and 300 to a member that was down, and then sent only the second receipt. The feed reported payment 2, and a range
from 3 to 3 with the amount 301. The sum of the events is right.

**Cause.** A receipt does not prove the payee's total before it, so an omission looks like an honest payer that stops. For the same reason a payer can
misstate the total of a gap. Its late details are verified payments, but need not fit the ranges.

**Fix.** In [format 3](../../decisions/header-format-3.md), a receipt proves the payee's total after its row. The feed delivers a receipt only if the total before it is the
one that the feed has reached. Otherwise it reports the difference first, with the sequence numbers up to that receipt. It ignores the payer's word on a gap before such a receipt.
The simulator's checker no longer excuses a dishonest payer. Batches of older formats got [a later fix](old-format-range-omits-a-sequence.md).

**Without format 3.** Starting every range at the first unaccounted number would make an honest payer's ranges overlap. A fix needs either the totals at the end of
each page, which the payer's history does not keep, or a first pass over all pages that only checks their sum. Holding receipts back until their sum is right
was considered too: memory bounds that, a payer can exceed any bound, and an honest payer that stops would lose the details that it had sent.

**Tried.** A payee that drops each page whose receipts do not complete the certified total passes the scenario. But a page holds 96 receipts. After 110 batches of an honest
payer, that payee reported a missing range after 61 s, instead of 110 payments after 2 s. Exempting full pages only makes the dishonest payer send more batches. The change was not kept.

Starting every range at the first unaccounted number passed 495 seeds of the simulator with 4 members. It was not kept either: the range then overlaps the receipts of an honest payer
that stops between two pages, which the feed promises not to do.

**Tests.** The scenario `review/omitted_receipt_outside_range`.
