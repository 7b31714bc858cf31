# Dollars were paid as euros

Found by a model that tested the clients.

**How it showed.** A column `Amount ($)` was paid on a network in euros, and so was a pain.001 amount without `Ccy`.

**Cause.** Column names lose their punctuation before they are compared, and a missing currency counted as the network's.

**Fix.** The name of the amount column, title rows and any column of currency codes must agree with the network. `Ccy` is required, as in the schema.

**Cost.** A file with a column of other currency codes, or with one in its title, needs a `currency` column.

**Tests.** `other_currency_is_rejected_wherever_the_file_states_it`, `clients/currency_symbol_in_header`.

A model that tested this fix had TRY, RUB and MAD paid, which were excepted as words (`known/word_currency_paid`). Only ALL, BOB, KGS and TOP still are.

Its scenario is `known/other_currency_paid`.
