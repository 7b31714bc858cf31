# A future date with a narrow space or `del` was paid at once

**Found by** a model that tested payment files with CLDR's date formats.

**How it showed.** A row with `15 de marzo del 2028`, or with U+202F in `15 марта 2028 г.`, was not refused.

**Cause.** Only an ASCII space ended a date, and `del` was not removed like `de`.

**Fix.** U+00A0, U+2009 and U+202F count as spaces. The Catalan `d’` is removed, and so is `del` unless it is the first word.

**Cost.** None known.

**Tests.** `known/year_suffix_date_paid_now` and the tests in `dates.rs`.
