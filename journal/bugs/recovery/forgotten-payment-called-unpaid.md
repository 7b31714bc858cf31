# Checks, searches and messages called a forgotten payment new or unpaid

Three models that tested clients and rollbacks found it. While a payee had not returned the ids that the payer lost, a payment check
called a paid id new, and a search by invoice was empty. A file then paid the invoice again under a new id. Afterwards the check reported
`id_conflict` for an unchanged row. `kupari withdraw` said that a `possible_duplicate` "will never be paid".

## Cause

Only the lookup by id knew about forgotten payments. Every other reader took the history for complete. A recovered payment had default
options in a search, where it should have had unknown ones.

## Fix

The listing that every reader of the history takes from the leader names the payees with forgotten payments. A search that could match
one, and a check with an unknown id, get 503. A flag such as `incomplete` would keep them available, but every existing client would
ignore it and draw the wrong conclusion. The options of a row are optional, and the commands have their own message for `possible_duplicate`.

## Cost

Until the ids are back or reconciled, a payment run with a new row, a console payment and an unfiltered listing fail. An urgent payment
still works with `kupari pay` and `kupari confirm`. Each check, and each page of such a search, takes one more call to the leader.

## Tests

`check_and_search_do_not_omit_a_forgotten_payment`, and the four scenarios that first showed it.

Its scenarios include `clients/checks_wrong_after_lost_disks`, `clients/paid_withdrawal_called_never_paid`, `history/payment_check_after_rollback` and
`known/search_omits_forgotten_payment`.
