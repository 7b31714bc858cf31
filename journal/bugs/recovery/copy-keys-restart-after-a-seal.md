# The keys of a sole writer's copies started again after a seal

**Found by** a model that tested the copies of tokens and approvals on real processes.

**How it showed.** A pair replaced its node key, and later had two rollbacks. Payments of the second sole writer got 404, and the alert had an older value.

**Cause.** A key was the head's index shifted by 24 bits, which dropped exactly the generation. So after a seal a rollback reused keys, and a client's change superseded no copy.

**Fix.** A key has 16 bits of the generation, 34 of the position and 14 of a counter.

**Cost.** The fault would return after 65,534 seals of one chain.

**Tests.** `keys/copy_keys_restart_after_a_seal`, and `base_key_grows_with_the_position_and_across_seals`.
