# A partial refund is paid twice without a warning

**Found by** a model that tested the console.

**How it showed.** Two refunds of 333.00 with a reference in only one were both paid. The first refund of another payment was titled "Already paid".

**Cause.** The duplicate rule compared texts, and ignored `refund_of`.

**Fix.** Refunds of one payment with one amount match whatever their texts are. Refunds of different payments never match.

**Cost.** None.

**Tests.** `refunds.test.js`, `labelled_pairs_match_in_both_orders`.
