# The ledger opened light accounts on any network

**Found by** a model that read the project's records.

**How it showed.** The issuer could open accounts that no program runs. A member that paid one got no receipt that verifies, and thousands of them slowed every block.
Any member could also make the ledger hold 768 MiB of incomplete `UploadCheckpoint` parts, which only a network with light accounts needs.

**Cause.** The contract's rules for light accounts were finished before their node, and nothing gated them.

**Fix.** From format version 9 on, the ledger refuses an opening, except on a devnet, where the tests exercise the rules. Stored accounts keep their rules. The mempool refuses a part of an upload unless the network has a light account.

**What remains.** A network that opened light accounts under version 8 keeps them, with their costs.

**Tests.** `light_accounts_are_opened_only_before_version_9` and `network_without_light_accounts_queues_no_part`.
