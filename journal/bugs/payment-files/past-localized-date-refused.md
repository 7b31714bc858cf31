# A past date of the current year was refused in some languages

**Found by** a model that tested the [fallback for unknown months](date-spelling-paid-now.md), which caused it.

**How it showed.** In 2027, a column `Date` with `1 de gener del 2027` or `1 Ean 2027` stopped the file.

**Cause.** These dates were not parsed, so they counted as 31 December.

**Fix.** [Another fix](year-suffix-date-paid-now.md) parses some of them. A Hebrew month may have its preposition. Before the fallback, the month is
looked up among the abbreviations of the locales whose full names are known.

**Cost.** An abbreviation with several meanings is the latest of those months. Any other word, as in `1. Quartal 2027`, still counts as 31 December.

**Tests.** `known/past_localized_date_refused` and the tests in `dates.rs` and `constraints.rs`.
