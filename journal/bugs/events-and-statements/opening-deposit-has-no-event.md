# The opening deposit has no event

**Found by** a model that followed the manual as a user.

**How it shows.** Books that are built from the feed differ from `kupari balance` by the deposit with which the firm founded or joined the network.

**Cause.** `account.deposited` reports only increases of the ledger's deposits after the account has opened.

**Not fixed.** A client of an earlier release has had to book that sum itself, so a new event would make it book the sum twice. The integration checklist now names the step.

**Test.** `user/opening_deposit_has_no_event`, an expected failure.
