# The console paid at once if a year had two digits

**Found by** a model that tested the clients.

**How it showed.** A payment with "Not before" typed as 02/01/28 was paid at once. The review showed `28-02-01`.

**Cause.** Chromium reads that year as 0028, and no date input had a `min`.

**Fix.** All four date inputs refuse years before 2000. The review says that a payment whose time has passed is due now.

**Cost.** None.

**Tests.** `known/console_two_digit_year_pays_now`, which covers only the payment form's `min`.
