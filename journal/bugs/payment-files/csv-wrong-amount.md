# A CSV row paid its invoice number, or a part of its amount

Found by a model that tested the clients.

**How it showed.** `270088, 270089,1250.00` paid 270,089.00. `1250,50 kr` paid 1,250.00, and `1,250k` paid 1.00. A file with semicolons had no guard at all.

**Cause.** The guards listed bad shapes: a text with a letter, an amount without a currency, a comma.

**Fix.** `readings.rs` considers each other way to divide the row at its unquoted delimiters, and refuses the row if one gives another amount.
Refusing every whole amount before a digit would also refuse what a spreadsheet saves, such as `Freight,1250,88123`. So the file is evidence: if every row has all
fields and the later column holds numbers elsewhere, that number is no amount.

The first version looked only at the field before the amount. A model that tested it shifted the amount from earlier columns, and had `1250,EUR,24%` refused.
Now every delimiter before the amount counts, and a currency in its column excludes a shift.

What remains is a row that is byte for byte a clean one: its text has a delimiter without a space, it omits exactly as many fields, and its real
amount lands where such a number is ordinary. `--control-total` catches that. No reader can: `Invoices 88,89,1250` is also what a spreadsheet saves for the
reference `Invoices 88`, the amount 89 and the shipment 1250. Whatever refuses the one refuses the other, which is valid CSV.

**Cost.** A file with one row, or with omitted fields, needs decimals in an amount that stands between a text and a number. A file is read up to four times.

**Tests.** `no_unquoted_text_changes_the_amount` tries 432 rows. It replaces `amount_that_may_be_the_end_of_an_unquoted_text_is_rejected`, which accepted
`Invoice 88,89,1250`, also with spaces, and `Invoice 88,89.00,1250.00`. `known/shifted_row_pays_other_column`, `known/clean_file_refused`, `clients/invoice_number_paid_as_amount`, `clients/split_amount_with_currency`, `known/csv_pays_wrong_amount`.

The expected failure `known/shifted_row_looks_clean` shows the row that looks clean.
