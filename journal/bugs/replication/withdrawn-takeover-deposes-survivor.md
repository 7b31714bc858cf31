# A withdrawn takeover deposed the surviving node

**Found by** a model that tested the replication fixes.

**Symptom.** A pair withdrew a takeover during a ledger outage, and both nodes were ready. The proposer failed, and the ledger returned. The survivor had every write, but waited for the proposer.
If that returned with an empty disk, the member reported a rollback and held its queue, although nothing was lost.

**Cause.** The ledger executed the withdrawn swap, whose record names the proposer as the sole writer. Only the proposer's process knew that nothing was written under it.

**Fix.** The log shows the withdrawal. The record has the end of the proposer's durable log, and every commit of the old ballot needs that disk. So if a later term of the old ballot has committed, the proposer
came back, and never uses the record. A node with such a commit treats the record as the shared one of the old ballot.

The first plan was a message that lists the withdrawn records. The survivor would have forgotten it in a restart.

**Cost.** None known. Until a node has seen the first commit after the withdrawal, it still waits for the proposer, as it would without a withdrawal. The model of two nodes has no withdrawal; the random tests of the code do.

**Tests.** `sibling_replaces_the_failed_proposer_of_a_withdrawn_takeover`, `disk_loss_of_the_proposer_of_a_withdrawn_takeover_is_no_rollback`, and the scenario
`known/withdrawn_takeover_deposes_survivor --hang`, also with `--lose-disk`.
