# A missing range in an old format excluded one of its payments

**Found by** a model that reviewed the feed. It stood in the fault model, because the omitted payment's sequence number is unknowable.

**How it showed.** A dishonest payer omitted a receipt of format 2, and sent a later one. The `payment.missing_range` had the right sum, but started after the omitted payment.

**Cause.** If the payer's pages stopped early, the payee assumed that they had been complete until then.

**Fix.** The range always starts at the first sequence number that the totals do not account for. The fields are bounds, so a wider range is true. Receipts of format 3 prove their totals, and their ranges are unchanged.

**Cost.** The range of an honest payer with batches of format 1 or 2 can span payments that have their own events. The scenario now subtracts those from the expected sum, for that format only.

**Test.** `review/omitted_receipt_outside_range --sequences --legacy`.
