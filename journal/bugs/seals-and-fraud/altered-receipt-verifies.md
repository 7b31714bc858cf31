# A receipt verified with an added empty text

**Found by** a model that tested the clients.

**How it showed.** A receipt was valid with `"leg": ""` added to its `details`, or with an array in place of that object.

**Cause.** Only the parsed document was compared with the proof. Serde reads a struct from an array too, and an absent text is an empty one.

**Fix.** The command and the node also compare the JSON with that of the parsed document. A null still equals an absent field, as the OpenAPI schema allows.

**Cost.** A receipt is parsed twice.

**Test.** `receipt_is_valid_only_if_all_that_it_shows_is_proven`.
