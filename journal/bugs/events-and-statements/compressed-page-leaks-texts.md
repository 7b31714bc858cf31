# The size of a compressed page depended on other payers' texts

**Found by** a model that tested the clients.

**How it showed.** By reading the code: a payer that sees response sizes can test guesses of another payer's texts.

**Cause.** Pages of events and search results were compressed as a whole.

**Fix.** Only the response to a bulk submission is compressed. It has no text but those of its own request.

**Cost.** Events and searches take their full size on the link again. The effect on the published figures was not measured.

**Tests.** `only_bulk_response_is_compressed_for_a_client_that_accepts_zstd`.
