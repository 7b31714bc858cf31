# A title with an ambiguous payment date did not stop the run

**Found by** a model that tested payment files.

**How it showed.** On 4 January, `Payment date: 01/02/2027` was paid at once, even with `date_format = "DD/MM/YYYY"`.

**Cause.** A date with one reading in the last week counted as the file's own date, whatever its label. Titles ignored the profile's format.

**Fix.** With a payment date's label, in that title or the one above, or after a word such as `on`, any future reading stops the run. The profile's format is tried first.

**Tests.** `titles_with_two_readings` in `regressions.toml`, and the scenario `files/title_with_future_payment_date_is_paid`.
