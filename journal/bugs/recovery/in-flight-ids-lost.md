# The ids of a batch in flight were lost with its payer's disks

A model that reproduced documented limits found it. A payer lost its disks while its batch was locked, and the payee restarted. The batch
was then certified, and the payee got the money without ids or references. The payer refused the retry as a possible duplicate.

## Cause

The payee had the only copy of the remittances. It stored them only after 2 s without a certificate, and only up to 64 KiB.

## Fix

The payee stores the remittances of each payer's next batch on arrival, in the next log entry. Those above 64 KiB go into the entry that locks
their batch, if that batch has enough payments to explain their size, and within 24 MiB for all payers. Both limits keep a dishonest payer
from filling the state for free.

## What remains

If the payee is down or cut off from the moment of signing until the payer loses its disks, no copy of the ids exists. The payer could
wait for the payee before it signs, but then an absent payee could not be paid. Other members could keep an encrypted copy, but they would need
every batch since the payee left, which has no bound. Remittances that arrive while the payee lacks an earlier
batch of that payer stay in memory until it has that batch. In both cases the payer refuses a retry, so nothing is paid twice.

## Cost

The payee's log has each remittance twice instead of once. The record waits for the lock's sync, or for at most 250 ms.

## Tests

`small_proof_is_stored_on_arrival_and_large_one_with_its_lock`, and the scenario `known/in_flight_ids_lost` with both triggers.
`known/absent_payee_loses_ids` shows what remains. With `--retries-only` it checks that a confirmed retry is held while the payee is down, and refused afterwards.
