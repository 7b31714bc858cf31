# A withdrawn takeover deposes the surviving node (open)

**Found by** a model that tested the replication fixes.

**Symptom.** A pair withdraws a takeover during a ledger outage, and both nodes are ready. The proposer fails, and the ledger returns. The survivor has every write, but waits for the proposer.
If that returns with an empty disk, the member reports a rollback and holds its queue, although nothing is lost.

**Cause.** The ledger executes the withdrawn swap, whose record names the proposer as the sole writer. Only the proposer's process knew that nothing was written under it.

**Not fixed.** The proposer could tell its sibling which records it has withdrawn, and the sibling could treat them as the shared record of its own ballot. That changes which node may lead, so a mistake would lose
writes, whereas the bug only stops payments. It was not attempted, for lack of time to check it in the model of two nodes.

**Tests.** The scenario `known/withdrawn_takeover_deposes_survivor --hang`, also with `--lose-disk`, is an expected failure. Without `--hang` it passes, probably because the survivor no longer
[relays the swap](bug-relayed-takeover-deposes-reachable-node.md) there and the request of the proposer ends with its process.
