# A two-digit year swapped day and month, and paid early

**Found by** a model that tested payment files.

**How it showed.** A plan of 14 monthly instalments, from `2/1/27` to `3/1/28`, paid nine at once. `26.03.28` was read as 2026.

**Cause.** A reading more than 400 days away was dropped, so the wrong one looked unambiguous, and then fixed the format of the whole column.

**Fix.** Only the calendar restricts the formats. A payment date must have one reading, unless all of them are past and so pay at once. Distance only decides whether a text is a date at all, and that now reaches ten years ahead for titles and notes.

**Cost.** `15.03.27` also reads as 27 March 2015, so a file with future two-digit years usually needs `date_format`. Three earlier cases expected the guess, and were changed.

**What failed.** A day that does not exist, such as `31.04.27`, then read only with the year first, and switched its column to that. That order now needs `date_format`. A declared format also hid other columns' dates in other formats from the checks.

**Tests.** `two_digit_years` in `regressions.toml`, and the scenario `files/two_digit_year_pays_instalments_early`.
