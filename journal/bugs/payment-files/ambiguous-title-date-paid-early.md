# A title with an ambiguous payment date did not stop the run

**Found by** a model that tested payment files.

**How it showed.** On 4 January, `Payment date: 01/02/2027` was paid at once, even with `date_format = "DD/MM/YYYY"`.

**Cause.** A date with one reading in the last week counted as the file's own date, whatever its label. Titles ignored the profile's format.

**Fix.** With a payment date's label, in that title or the one above, or after a word such as `on`, any future reading stops the run. The profile's format is tried first.

**What failed.** Listing the labels that mean a payment missed `To be paid` and `Scheduled for`. So the rule is inverted: only an export's label, or today's date after a word like `Run`, excuses a future reading. Taking `15.03.27` after a date for a time of day paid early too, and now needs an export's label.

**Tests.** `titles_with_two_readings` in `regressions.toml`, and the scenario `files/title_with_future_payment_date_is_paid`.
