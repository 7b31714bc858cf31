# More instructions that a run ignored, and two false summaries

**Found by** a model that worked as a clerk.

| Symptom | Fix |
|---|---|
| `Pay on 2027-03-01` under `Description`, and `Pay on 1 March` under `Notes`, were paid at once | The label of a payment date with a later date counts in every column that would be ignored |
| A future `Batch date` or `Booking day` was ignored, and so was a row without `Approved by` among rows with one | Those columns need a decision in the profile |
| Under the title `Summat 1000 EUR`, amounts were paid as euros | `1000` and a currency after a word for amounts is a unit |
| `--amount 0125050` paid 125,050.00, and the year `0027` was due at once | Both are refused, as they already were in a file and in the console |
| An atomic run with a cancelled or invalid row promised to pay the others | Its preview says that nothing is paid |
| `kupari approve --result-file` counted rows that were cancelled during its question, and never mentioned a suspension | It lists them again after the answer, stops if one has changed, and warns of suspended ones |

**Not changed.** A column that the file names `metadata.approved` is declared to be the firm's own data, so its `No` stops nothing.

**Tests.** `instructions_in_ignored_columns` in `exports.toml`, `title_with_another_unit_is_rejected`, `options_refuse_a_zero_padded_amount_and_a_two_digit_year`, `files/atomic_run_pays_row_shown_as_cancelled` and `files/approval_counts_cancelled_row`.

**Regression.** A model that tested this fix found that `Pay on 30 days EOM`, `Pay on behalf of Acme, order 10/12` and `Last payment date 15.12.` stopped a run, because cells got the titles' rule that any word may be a month.
In a cell, a duration and a number after a word such as `order` are no longer dates, and a label after `last` or `previous` does not count (`payment_date_labels_in_cells` in `exports.toml`).
Those cases also showed that `Pay on 15th day of March` was paid at once; it now stops the run.
`Trailer transfer date 28.12.` and the `Batch date` `05/01/2027` still need a profile, since each may be a later payment date.

**pain.001.** The same model found that `<Sched><PayOn>2999-01-01</PayOn></Sched>` and `<DueDT>05.01.2999</DueDT>` were paid at once: only ISO dates in direct children were checked.
A date at any depth of an unknown element is now refused, also with dots or slashes (`date_in_an_unknown_element_is_refused_at_any_depth`). The cost is that a vendor's own element with a harmless date is refused too, unless it is in `SplmtryData`.
