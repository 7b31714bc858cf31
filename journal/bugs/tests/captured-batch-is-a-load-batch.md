# Tests took a batch of the load for the hidden one

**Found by** CI, and a model that repeated the test under load: `lone_node_that_forgets_a_hidden_header_is_not_slashed` failed in 2 of 84 runs.

**Symptom.** Two honest members neither endorsed nor refused the hidden batch. Their metrics showed one `Announce` for each copy, which is the answer to a certified batch.

**Cause.** `capture_payment` looked for a row of 77, because the load's payments are at most 50. With header format 3, a row has the sum of a batch's payments to one payee, so a certified batch of the load could match.

**Wrong guesses.** That each repeated bundle restarted its deferral, and that the links of the Byzantine member had timed out. Pausing the test's process for 11 s did not fail it.

**Fix.** The amount exceeds any sum of the load's unsaved payments. The product was right.
