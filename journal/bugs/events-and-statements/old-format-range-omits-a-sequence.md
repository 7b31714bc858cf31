# A missing range in an old format excluded one of its payments

**Found by** a model that reviewed the feed. It stood in the fault model, because the omitted payment's sequence number is unknowable.

**How it showed.** A dishonest payer omitted a receipt of format 2, and sent a later one. The `payment.missing_range` had the right sum, but started after the omitted payment.

**Cause.** If the payer's pages stopped early, the payee assumed that they had been complete until then.

**First fix.** The range always started at the first sequence number that the totals did not account for. The range of an honest payer that stopped between two pages then overlapped
earlier events, although the feed promises sequence order. The fuzzer found that, and its check was right.

**Fix.** A first pass over the pages only adds the old receipts up. When their sum reaches a certified total, the total before each is proven, and they are delivered like those of format 3.
The payer's word on a gap is no longer used. The pass keeps three numbers for each certified batch, and no receipt.

**Cost.** More than one page of old receipts is fetched twice. If the payer stops during the first pass, or has lost an old receipt, the range includes the payments that it has sent, and their details follow as `payment.details_received`.

**Tests.** `review/omitted_receipt_outside_range --sequences --legacy`, again with exact ranges; `legacy_receipts_are_delivered_only_if_no_earlier_one_is_missing`; the fourth stored case of `fuzz_handlers_with_a_dishonest_member`.
