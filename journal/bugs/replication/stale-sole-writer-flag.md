# A former sole writer continues alone after a new key

**Found by** a model that read the rules of the register, and reproduced in the simulator.

**How it showed.** A sole writer's sibling rejoined, and the first node crashed before its witness table said that it no longer wrote alone. The sibling took over, queued a payment and stopped.
After a key replacement, the first node started without it, and led.

**Cause.** A new key has an empty register, so `find_lost_record` trusts the flag on the node's disk. The sibling's latest header would stop that, but the replacement seals the chain, and witnesses report no seal.

**Still open.** The member reports a rollback, and is left with the [copies under the replaced key](../recovery/queue-copies-depend-on-three-holders.md). Two fixes were examined and not built:

| Fix | Why not |
|---|---|
| Promote the sibling only once the cleared flag is durable. | A sole writer whose disk hangs could then never hand over to a returning sibling. With a timeout, the fault remains for that case. |
| Have witnesses report the seal, whose `previous_index` shows the sibling's headers. | Only a certificate authenticates a seal, so the reply needs a new format. Any payment by the thief of the key would then stop a genuine sole writer until its sibling is declared lost. |

**Test.** `former_sole_writer_with_a_stale_flag_waits_for_its_sibling_after_a_new_key`, an expected failure.
