# Later search pages showed `settled` without a statement

**Found by** a model that checked a clients' record.

**How it showed.** A settlement matured between two pages, and the second had `settled` payments without `statement`.

**Cause.** The status came from the current listing, and the statements from the history as of the cursor.

**Fix.** The statements come from the history as of the listing.

**Cost.** None.

**Tests.** The scenario `history/search_without_statement`.
