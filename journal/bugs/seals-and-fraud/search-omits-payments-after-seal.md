# A search omitted received payments after a seal

Two models found it, one that checked recorded histories and one that reviewed the code. After a payer's chain was sealed, late details of
old payments made newer ones vanish from every search of the payee. The feed was right.

A search hides a batch if a later entry repeats it with details. It took a match in the index as proof of that. But the key keeps 27 bits
of the header's index, and a seal changes only higher ones, so batches of two generations shared a key.

The search now reads the later entry and compares the headers, as every other use of the index does. That costs one read per batch with
late details, and existing indexes stay valid.

Tests: `late_details_hide_no_batch_of_another_generation`, and the two scenarios that first showed it.

Its scenarios include `history/search_omits_after_seal` and `review/search_omits_payment_after_seal`.
