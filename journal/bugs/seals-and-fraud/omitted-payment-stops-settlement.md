# A payment that a seal omitted stopped all settlement

A model that tested the known limits kept every node from the ledger for a whole closing window. The seal omitted a saved payment that its payee had
spent. From then on the ledger rejected every member's checkpoint.

## Cause

A checkpoint is merged whole or not at all, and the watcher always sent the whole cut.

## Fix

The watcher computes the ledger's merge from the accepted heads, and removes insolvent payers until none is left. Removing a payer only
lowers inflows, so the result is the largest set of heads that the ledger accepts. No task waits for the removed payers, or every node would repeat its checkpoint for good.
The status and `kupari settle` name them. The contract could have dropped those heads itself, but the nodes would not have known when to stop repeating, or what to report.

`kupari close` submits the node's checkpoint first, and refuses to start closing if the ledger cannot take the member's own head.
It then gives the seal the pending batch. Each step costs one block.

## Why the omitted payment cannot be saved

Take two runs in which a payer closes, and no other member reaches the ledger for the next T blocks. In the first, the others are gone for good and hold no certificate.
In the second, they hold a certificate for the payer's whole deposit and return after T blocks. The ledger gets the same transactions in both, so it acts alike.
A member can close alone, so in the first run it releases the deposit after some T. It then does so in the second, where that money belongs to the payee.

These alternatives were reasoned through, not built:

| Alternative | Why it fails |
|---|---|
| Wait for a quorum, for f + 1 reports, or for every payee | Absent or Byzantine members freeze an honest member's funds for good |
| Count only blocks in which another member was heard | The same in the first run; and an accomplice makes every block count |
| Take a late certificate from the payer's wallet | A wallet stands for funds outside the network, so no release would be final |
| Pay it from the bond | Covers only amounts up to the bond |

So the closing window stays an assumption, and `docs/ledger.md` states what breaks it. Members go on counting the omitted payment as saved.

## Tests

`payment_that_a_seal_omitted_stops_only_the_payments_that_it_funds`, `close_keeps_the_saved_payments_of_a_member_while_every_node_is_down`, and the scenario
`seal_timeout_drops_saved_payment --unrelated-only`. Without that option the scenario closes from an empty data directory, and is expected to fail.

**Expected failures.** `known/endorser_disk_loss_drops_saved_payment` shows the same omission after more than f members, all the endorsers, have lost their disks.
