# Column profiles

## Problem

A CSV column or title was ignored unless a parser found it dangerous. That parser had month names in about 100 languages and a grammar for titles, and each review
found another spelling. It still paid a row whose `Status` was `On hold`, added a `Credit note` to the total, and paid `Amount` beside `Amount to pay`.
Last week's id with a new `Payment date` exited with 0, unpaid.

## Options

- Extending the parser cannot finish, because text that forbids a payment is an open set.
- Requiring a profile for every other column is safe, but stops a file for its address column.
- Chosen: list what is harmless, and stop for the rest. A gap in that list costs one stop instead of a wrong payment. Lists of dangerous words only withhold a proposal or add a stop.

A payment date becomes `process_after`, so the same id with another date conflicts. A row without a required value is an error and is not skipped, so that success means that every row is paid.

## Measurements

The 424 CSV files of 48 scenarios, controls included, became a table that runs in under a second. Compared with the totals that those scenarios allowed,
none pays more, and 16 correct files now need a profile: ten for a month name, and six for a title.

## Wrong guesses

- Composing harmless names from words accepted `Skonto`, a discount, as a linking `s` and `Konto`.
- Ignoring `Notes` paid four old cases whose note was a future date.

## What remains

A title is searched only for [the shape of a date](../reviews/payment-files-and-duplicates.md#titles) and a few phrases. Free text in a harmless column is only compared with a short list of values.

`Invoices 998,1000,1250` is the same bytes whether the amount is 1000 or 1250. Refusing it would refuse every file with a text, a whole amount and a number in that order.
Only two numbers of one length, as in `Invoices 88,89`, are refused. The rest is in the fault model.
