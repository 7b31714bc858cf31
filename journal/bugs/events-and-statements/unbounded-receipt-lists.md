# A receipt page was decoded before its length was checked

**Found by** a model that reviewed the code.

**How it showed.** Only by reading.

**Cause.** Only the message limit of 16 MiB bounded the receipts of a page and the chunks of a receipt, and an empty chunk is several times larger
in memory than encoded.

**Fix.** The decoder refuses more than 96 receipts or 1,024 chunks, before it reads any.

A group's remittances stay bounded only by the message, at 56 bytes in memory for 9 encoded. Logs hold unverified groups, so a new limit in that
decoder could make an old log unreadable. The feed drops a group that is longer than a batch.

**Cost.** None.

**Tests.** `decoder_refuses_more_receipts_or_chunks_than_a_page_can_have`.
