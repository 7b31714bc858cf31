# A false refusal excluded an honest payer, and a member that lacked a parent could not sign a reduction

**Found by** the model that [measured repair under attack](../../decisions/repair-under-attack.md), by reading. Both were then shown in tests.

**How it showed.** One refusal without a proof made an aggregator exclude the payer that it named, if the round was late for any other reason. And if a quorum needed a member that lacked one payer's parent,
the reduction without that payer got no certificate, so everybody waited for a timeout and a new bundle.

**Cause.** Only deferrals were doubted for a payer whose head the aggregator had certified. A member reduced only bundles that it had restored whole, which needs every parent.

**Fix.** Such a refusal is doubted too, unless the payer is a light account or has yet to name the requested block. A later head or a seal proves it whenever that arrives. After a failed round the payer's next refusal counts,
unless a certificate comes first, so a true refusal costs at most one more timeout. A member that gets a reduction expands the remaining payers from its shards. No notice confirms that result, and a payer can make it
wrong through a conflicting lock, so an invalid one bans nobody.

**Cost.** One more expansion for each notice of an expected aggregator. Neither change was measured at full size.

**Tests.** `false_refusal_of_a_payer_with_a_certified_head_excludes_it_only_after_a_second_failed_round`, `member_that_cannot_expand_a_bundle_signs_its_reduction`.
