# An export that stalled in its body waited 60 s, and then failed

**Found by** a model that tested the clients.

**Symptom.** `kupari statement` stayed on a node that hung after the first bytes, although its siblings were ready.

**Cause.** Only the request for the headers ran under the client's failover.

**Fix.** The whole download does. Standard output cannot be rewound, so a later attempt skips the bytes that are written, and fails unless their hash is equal.

**Cost.** With a single URL, a silent export gets three attempts of 60 s.

**Tests.** The scenario `clients/statement_stalls_in_its_body`, and `later_attempt_continues_only_an_equal_start`.
