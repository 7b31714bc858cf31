# A copy returns the payment of a deleted token without an approval

**Found by** a model that tried to break the copies of a sole writer's queue on real processes.

**How it showed.** A token of the configuration file submitted a payment, and was then revoked and deleted from that file. After the node had lost its disk, a token with only `read` and `pay` confirmed the returned payment, and it was paid.

**Cause.** The copy had only the names of the configured tokens, and those were trusted. A recovered revocation applies only to a known hash, and no node presented that one any more.

**Fix.** A copy has the hashes of its payments' tokens. They are registered when it returns, which applies any recovered revocation, and a payment with an invalid token needs an approval.

**Cost.** About 40 bytes per token in each copy.

**Test.** `controls/copy_returns_payment_of_deleted_file_token`.
