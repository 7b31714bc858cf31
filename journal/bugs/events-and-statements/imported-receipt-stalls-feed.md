# An imported receipt stops the feed for 60 s

**Found by** a model that tested the core.

**How it showed.** A client imported the receipt of the first of three payments in one batch. The feed then showed nothing from that payer for 60 s, and reported the other two as a missing range.

**Cause.** The import delivered one payment of a row. The payer's receipt of the whole row then started before the feed's position, and was skipped.

**Fix.** `Receipt::skip_payments` returns the subtrees of the row after that position. Pages, pushed remittances and further imports deliver those.

**Cost.** None.

**Tests.** `core/imported_receipt_stalls_feed`, `receipt_of_a_whole_row_delivers_the_payments_after_an_imported_one` and `receipts_after_skipped_payments_verify_and_have_each_later_payment_once`.
