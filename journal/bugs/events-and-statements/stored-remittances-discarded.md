# A payee discarded the only copy of a batch's ids

A model that reproduced documented limits found it. A payer lost its disks while its batch was locked, and the batch was certified while the payee
was down. The payee got the money without ids, although it had stored them, and the payer refused the retry.

## Cause

A receipt needs the batch's certificate. The payee merged a later cut, which dropped the remittances, and nobody kept that certificate.

## Fix

Before a merge drops a lock and its stored remittances, the payee writes both to its history. A recovering payer writes its own head to its history if
it lacks payments, and shows it with its answers to receipt queries. The payee joins the two and treats the result like an imported receipt.

The payee must have locked the batch. If it has only the remittances, it lacks the payments that a receipt proves, and the payer refuses a retry as before.

## Cost

One more history entry for each payer whose locked batch to the member a merge passes.

## Tests

The scenario `known/stored_remittances_discarded`, with both triggers.
