# A dishonest aggregator gets honest collectors banned

**Found by** a model that tested the peer messages as a dishonest member.

**How it showed.** Honest members banned each other for `invalid sums of endorsements` or `invalid payer signature`, and payments stopped for a minute at a time.

**Cause.** A collector passes its first sums on unverified, and a recipient banned it after ten invalid ones. An aggregator could make it open the collection again, and so exceed any count.
And an invalid payer signature in a certified bundle banned the sender of the certificate, although a root covers no signature and the bundle was the aggregator's.

**Fix.** Invalid sums ban nobody. After ten, a collector's sums for that aggregator's bundles are dropped for a minute. `apply_bundle` itself bans the aggregator, and returns no error that a caller could attribute to another member.
A certificate that fails its check no longer removes the held bundle, with which a dishonest collector could have made its group fetch every bundle.

**Cost.** A dishonest collector can cause its ten invalid sums per aggregator and minute, instead of per minute.

**Tests.** `peers/reopened_collection_gets_collector_banned`, `peers/aggregator_gets_honest_collectors_banned`, `invalid_signature_in_a_certified_bundle_bans_its_aggregator_and_not_the_collector` and `unverifiable_certificate_of_a_collector_leaves_the_bundle_held`.
