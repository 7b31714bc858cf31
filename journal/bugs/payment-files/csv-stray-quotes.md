# Stray quotes dropped rows, and a cut-off amount was paid

Found by a model that tested the clients.

**How it showed.** An unclosed quote and a later inch mark made one field of the rows between them, which were not paid. A file that ended with `"1,25` paid 1.25.

**Cause.** The check only counted the quotes of a row with a line break.

**Fix.** Each field is compared with its source. A field with a line break must be quoted as RFC 4180 says, and none of its lines may have a member
in the payee column. A file must not end inside quotes.

**Cost.** None.

**Tests.** `rows_between_stray_quotes_are_not_dropped`, `clients/stray_quotes_drop_rows`, `known/csv_pays_wrong_amount --truncated`.

Its scenario is `known/ditto_marks_drop_row`.
