# Payment files that pay right or not at all

Files from spreadsheets and accounting systems showed four wrong results: `1,250.50` paid 1.00, a pain.001 time was ignored, another member's
file was paid, and February's rent was reported as saved because January's had the same `EndToEndId`.

## A comma inside an amount

`a1,member-1,1,250.50` under `id,payee,amount,reference` has the right number of fields, so the old test of the field count passed it.

| Option | Result |
|---|---|
| Require every row to have all fields | Does not catch this row, and refuses hand-typed files |
| Infer the convention from the other rows | A guess, and impossible with one row |
| Refuse a row if the amount and a neighbour, joined by their unquoted comma, are one valid amount | Chosen |

The cost is real: `100,88` for the amount 100 and the invoice 88 is now refused, because it is also 100.88. One of our own tests had such a row.
Numbers that cannot continue an amount, such as the invoice 1001, still pass. The first version looked only to the right. A split number in the
column before the amount shifts the amount too, so the left is checked when the next field is also a number.

## Execution dates

A date becomes the start of that day in the machine's time zone. The offset of the file's `CreDtTm` was rejected as the zone, because across a
change of daylight saving time it pays an hour early, on the wrong day.

The first idea was to schedule only future dates. A row would then change between two runs of one file, and conflict with itself. Keeping past
dates also solved the reused id: February's row now conflicts with January's, so the run fails instead of reporting success. Rows that version
0.1.0 submitted have no date. The run recognizes them and repeats them unchanged.

## Telling the user before the question

One lookup per row was ruled out: lookups of old ids ran at 48/s on a history of 20 million payments, on the protocol's thread. Instead
`POST /v1/payment-checks` takes thousands of rows, sorts their index keys and makes one pass over the search index on other threads. It is an
ordinary search with one more filter. The run's rollback check and the console use the same call.

A reference such as "Freight" may be on every payment, so its own key would select the whole history. A payment without an invoice therefore gets
one more posting, keyed by payee, amount and reference.

## Exports

nginx speaks HTTP/1.0 to its upstream by default. That has no chunks, so a dead node looked like the end of the body. Trailers and checksums would
have helped only our own clients. The node now generates the export twice for HTTP/1.0 and sends its length, which protects curl too. Our clients
also check the last line. For CSV they count quotes, because a payer's reference can contain a line that looks like the closing row.

A long id was in `AddtlTxInf`, which Odoo shows instead of the reference. The obvious move, to `AddtlNtryInf`, has the same effect in ofxstatement,
so it is in `SplmtryData`. Parsing alone also missed that ofxstatement rejects an entry without a reference, such as a deposit.
