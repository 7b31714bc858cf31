# Behind a proxy that decodes paths, cancelling `a/` cancelled `a`

**Found by** a model that reviewed the fault model.

**Symptom.** A member had the queued payments `a` and `a/` from an earlier release. Through such a proxy, the cancellation of the second cancelled the first.

**Cause.** The node receives the same path for both. The fault model argued that it would have to refuse every cancellation of `a`. But it only has to if `a/` is a payment, and no new one can be.

**Fix.** The leader refuses a cancellation if both ids are payments. The query parameter `exact_id`, which no proxy changes, then names one of them.
The earlier scenario cancelled an `a/` that had never been submitted, and cannot be any more. No node can tell that call from a cancellation of `a`, so it remains a known issue.

**Cost.** Up to 15 more lookups of an id for each cancellation. It applies from format version 9.

**Tests.** The scenario `outside/cancellation_hits_slash_id --decoding-proxy`, which has both payments. The earlier case is the expected failure `--decoding-proxy --unused-id`.
