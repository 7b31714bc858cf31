# A statement lacked payments whose details came late

A model that reviewed the code found it. A payer sent a receipt with 32 of a batch's 64 payments, and the payee later imported the whole one.
The feed and the search then had 64 payments, and the statement 32 and an `undetailed` sum.

## Cause

The export used a late entry only to add texts to the rows of the earlier one.

## Fix

It also writes the late entry's other rows.

## Cost

None.

## Tests

The scenario `review/statement_ignores_late_details`.
