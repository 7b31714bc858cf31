# A search in another encoding found nothing

**Found by** a model that tested the API.

**How it showed.** `GET /v1/payments?invoice=l%E4hetys`, in Latin-1, got 200 and an empty page.

**Cause.** The parser of queries replaces invalid UTF-8 with U+FFFD.

**Fix.** Every call answers 400 `invalid_parameter`, and names the parameter.

**Cost.** A query is decoded twice.

**Test.** `bad_request_names_its_field_and_uses_no_id_or_sequence_number`.
