# An admitted firm's first period named statement 1

**Found by** a model that checked a record of clients' requests.

**How it showed.** `first_number` was 1, and the firm had no such statement.

**Cause.** The number was derived from the previous statement, of which there is none.

**Fix.** It is the number of the period's first statement, as for a day. The opaque `Stmt/Id` of camt.053 stays as it was, because an accounting system that got another id for the same statement would book it twice.

**Test.** `record/admitted_member_period_starts_at_statement_1`.
