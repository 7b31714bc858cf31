# A reused address hid an absent node from `rotate-keys`

**Found by** a model that read the command. It was not shown on real processes.

**Cause.** The command probes each node at its address in the address book and at its published one, and an answer does not name the node. If one node had taken over another's address, its answer counted for both.

**Fix.** Each address counts for one replica, which is the published one if there is any.

**Test.** `reused_address_counts_for_one_replica`.
