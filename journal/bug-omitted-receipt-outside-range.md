# A missing range has the amount of a payment outside it

**Found by** the simulator, whose checker excuses it for a dishonest payer.

**How it showed.** A payer paid 1, 20 and 300 to a member that was down, and then sent only the second receipt. The feed reported payment 2, and a range
from 3 to 3 with the amount 301. The sum of the events is right.

**Cause.** A receipt does not prove the payee's total before it, so an omission looks like an honest payer that stops. For the same reason a payer can
misstate the total of a gap. Its late details are verified payments, but need not fit the ranges.

**Fix.** None yet. Starting every range at the first unaccounted number would make an honest payer's ranges overlap. A fix needs either the totals at the end of
each page, which the payer's history does not keep, or a first pass over all pages that only checks their sum. Holding receipts back until their sum is right
was considered too: memory bounds that, a payer can exceed any bound, and an honest payer that stops would lose the details that it had sent.

**Tests.** The scenario `review/omitted_receipt_outside_range`, an expected failure.
