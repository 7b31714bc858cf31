# A copy displaced an overloaded sole writer

**Found by** a model that ran `known/copy_displaces_sole_writer` on a starved machine.

**Symptom.** A sole writer and a copy of its disk both ran when the sibling returned. The copy connected first, the original exited as a duplicate, and a payment that only it had was lost. The rollback was reported.

**Cause.** A copy delays its hello by 750 ms, which is three times the original's longest delay between dials. But a process whose timers run late lengthens that delay up to nine times.
And the 750 ms began with the TCP connection, which the kernel accepts while the sibling is still opening its storage. After a slow start, both hellos were waiting.

**Fix.** The delay between dials of a sibling is never lengthened. That backoff is meant for the handshakes with hundreds of members. The copy now waits after the sibling's welcome,
and longer if its own timers run late. The first change alone passed on a quieter machine, and failed three of four runs at a load average above 1,000.

**Cost.** An overloaded node dials a stopped sibling four times per second, and an overloaded restored one links up to 6.75 s late. An original that does not run at all for most of the 750 ms still cannot be told from a dead one, which has [its own entry](copy-replaces-paused-node.md).

**Tests.** The scenario `known/copy_displaces_sole_writer --overloaded`, which failed in two of four runs without the fix.
