# A member endorsed two payments at one sequence number

**Found by** a model that tested the core protocol with a dishonest member.

**How it showed.** A payer opened its chain with headers of release 0.1.0. One member endorsed a payment at sequence number 1, the others
certified a skip that uses no sequence number, and the member then endorsed another payment at sequence number 1. The first could no longer be
certified, so no money was at risk.

**Cause.** `LockedChain::release` remembers a released payment until the head has used up its sequence numbers, but exempted headers of version 1.

**Fix.** The exemption is gone. Refusing version 1 altogether would strand a batch that is pending during an upgrade.

**Cost.** None for an honest payer, whose skip replaces a payment only after a recovery, and then uses up a whole batch of sequence numbers.
A lock that an earlier version released before its last snapshot is not known, and so not remembered.

**Tests.** `sequence_number_of_a_released_version_1_lock_is_not_endorsed_again`, and `tests/scenarios/core/repro_version_1_sequence_endorsed_twice.py`.
