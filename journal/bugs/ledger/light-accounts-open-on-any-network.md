# The ledger opened light accounts on any network

**Found by** a model that read the project's records.

**How it showed.** The issuer could open accounts that no program runs. A member that paid one got no receipt that verifies, and thousands of them slowed every block.
Any member could also make the ledger hold 768 MiB of incomplete `UploadCheckpoint` parts, which only a network with light accounts needs.

**Cause.** The contract's rules for light accounts were finished before their node, and nothing gated them.

**Fix.** From format version 9 on, the ledger refuses an opening, except on a devnet, where the tests exercise the rules. Stored accounts keep their rules. The mempool refuses a part of an upload unless the network has a light account.

**What remains.** A network that opened light accounts under version 8 keeps them. No released command opens one.

| Fault | State | Test |
|---|---|---|
| An idle account prolonged an abstention | Fixed earlier | `idle_light_account_does_not_prolong_an_abstention` |
| Its receipts did not verify | Fixed earlier | `receipt_of_a_payment_to_a_firm_verifies_offline` |
| Its batches were unlimited in open rounds | Fixed earlier, by `MAX_OPEN_LIGHT_COUNT` | Only a [measurement](../../measurements/light-accounts-at-scale.md) |
| Its payer loses the ids with its disks | Open. The earlier fix asked the light node, which was never released. Copies would do, as for withdrawals, but their store, their segments and their recovery all know only members. That change was not built | `payer_of_a_firm_gets_its_id_back_after_a_loss_of_its_disks` |
| No command redeems its wallet | Open. The commands learn names from the roster, which lacks these accounts | `owner_of_a_light_account_writes_a_redemption` |
| Each block writes every account | Open. The state is one file | `idle_light_accounts_add_nothing_to_the_writes_of_a_block` |

Payments from such an account reach a member as a missing range unless its program sends their remittances, as for any payer.

**Tests.** `light_accounts_are_opened_only_before_version_9` and `network_without_light_accounts_queues_no_part`.
