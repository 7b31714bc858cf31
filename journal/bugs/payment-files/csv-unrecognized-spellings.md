# CSV checks missed common spellings

**Found by** models that tested the clients.

**How it showed.** These were paid at once in euros: the title `Foreign currency payment run - amounts in US dollars`, `US Dollar` or `zł` in a
currency column with another name, USD in a column that also had `RMB`, the dates `31/03/15` and `2027-01-08 23:59:59 UTC`, future dates under `Pay on`
and `Payment order date`, and the id `1.23457e+17`.

**Cause.** Only the words after the first "in" or "currency" of a title were examined. A field had to be an ISO code, and one other field hid its
column. An unreadable time counted as midnight. `YY/MM/DD` had no reading, and "order" marked any column as unrelated.

**Fix.** Titles and currency columns share one test for codes, symbols and names. A column has currencies if at least half of its fields are codes and
one is a major currency, or if all are codes. An unreadable time is the end of its day. `YY/MM/DD` counts if it is the nearest reading, so that
`31/12/26` is still in 2026. More column names count as dates. The exponent may have either case.

**Cost.** A `DD/MM/YY` date is refused if its `YY/MM/DD` reading is in the future and nearer to today. The checks still rely on lists of words, and can
miss a title or a column name in another language.

**Tests.** `other_currency_is_rejected_wherever_the_file_states_it`, `row_is_never_paid_before_a_reading_of_its_date`, and the scenarios
`known/title_with_currency_word_paid`, `known/csv_guard_gaps` and `known/stated_currency_or_date_ignored`.
