# A copy returns the payment of a deleted token without an approval

**Found by** a model that tried to break the copies of a sole writer's queue on real processes.

**How it showed.** A token of the configuration file submitted a payment, and was then revoked and deleted from that file. After the node had lost its disk, a token with only `read` and `pay` confirmed the returned payment, and it was paid.

**Cause.** `suspend_if_token_unknown` trusts the names in `QueueCopy::configured_tokens`. A recovered revocation applies only when a node presents the token's hash, and none does any more.

**Still open.** No fix has been tried. The copy could have the hashes, for a check with `has_recovered_revocation`.

**Test.** `controls/copy_returns_payment_of_deleted_file_token`, an expected failure.
