# The ids of a batch in flight were lost with its payer's disks

A model that reproduced documented limits found it. A payer lost its disks while its batch was locked, and the payee restarted. The batch
was then certified, and the payee got the money without ids or references. The payer refused the retry as a possible duplicate.

## Cause

The payee had the only copy of the remittances. It stored them only after 2 s without a certificate, and only up to 64 KiB.

## Fix

The payee stores the remittances of each payer's next batch on arrival, in the next log entry. Those above 64 KiB go into the entry that locks
their batch, if that batch has enough payments to explain their size, and within 24 MiB for all payers. Both limits keep a dishonest payer
from filling the state for free.

## A payee that is down

If the payee is down or cut off until the payer loses its disks, the payee has no copy. The same happened to 19 saved payments in a fault test that
wiped a payer 0.3 s after a partition. The payer now stores the receipts of disconnected payees, encrypted, at three successors.

- Each item has the payee's total before its batch. The recovery can therefore deliver items in order, between the payee's pages, without the payee.
  A first design compared the sum of the items with the forgotten amount. That fails if the payee has a later batch, which it holds back behind the gap.
- Acknowledgements from payees would also cover a link that is dead but not yet closed. They would double the messages per row, so the payer instead
  keeps references to 10 s of batches, and backs those up when a link goes down.
- A successor keeps a ring of 512 KiB, and needs no message that releases items. Stale items do not match the coverage, and are ignored.

With only splits and wipes as faults, one of two fault tests still failed. `kupari fault-test` therefore also waits, before it wipes a whole member, until the others have fetched what they missed.

What remains is in the [fault model](../../decisions/fault-model.md).

## Cost

The payee's log has each remittance twice instead of once. The record waits for the lock's sync, or for at most 250 ms.

## Tests

`small_proof_is_stored_on_arrival_and_large_one_with_its_lock`, and the scenario `known/in_flight_ids_lost` with both triggers.
`known/absent_payee_loses_ids`, `payer_recovers_the_saved_ids_of_a_payee_that_is_down` and `payer_recovers_the_pending_ids_of_a_payee_that_is_down` cover the backup.
