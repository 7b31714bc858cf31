# A column without a name was never checked

**Found by** a model that tested the clients.

**How it showed.** `USD` or a future date under an empty header cell, or under `metadata.currency` or `metadata.execution_date`, was ignored, and the row paid.

**Cause.** Only named columns without a meaning were passed to the checks.

**Fix.** Unnamed columns with a value are checked too, and so is metadata whose key is the name of a checked column. Other metadata stays free text.

**Cost.** One more pass over a file whose header has an empty cell.

**Tests.** `known/unnamed_column_escapes_checks`, also with `--metadata`.
