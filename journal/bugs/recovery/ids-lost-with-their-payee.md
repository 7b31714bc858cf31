# Ids were lost with their payee, or with the holders of their copies

**Found by** a model that checked a record of clients' requests, and by reading.

**How it showed.** A member lost its disks after a payee had left, or together with a payee. It lost the ids of saved payments, and held all new ones until an operator reconciled. A payee that returned no ids had the same effect.
The sum that it had paid to a former member never got an event.

**Cause.** The only other copy of an id was the payee's, or that of three holders, and nobody renewed it. A recovery waited for a former member without end.

**Fix.** [Three successors keep every saved batch](../../decisions/segments-at-successors.md), and the payer refills them. A reconciliation gives up a closed payee whose nodes are down, which reports its sum.

**Tests.** `scenarios/epochs/saved_ids.rs` in the simulator, and `membership/departed_payee_holds_wiped_payer`.
