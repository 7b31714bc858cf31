# A title with a later date in an unlisted wording was paid at once

**Found by** a model that tested the fixes of the queue, of payment files and of the console.

**How it showed.** `Do not pay before D`, `Value date: Monday, March 15, 2027` and `Execution date: 15th March 2027` were ignored.

**Cause.** A title's date counted only after a listed wording, while a column's counts unless its name excuses it. [Two](csv-title-ignored.md) [fixes](title-dates-differ-from-columns.md) had only extended the list.

**Fix.** The default is reversed: every date in a title counts, unless the word before it makes it a due date, a deadline, the end of a period or the time of an export.
A negation or a word like `hold` cancels those exceptions. A label such as `Execution date:` needs a readable date, also in the next row. Ordinals and `Mar.` are parsed, in columns too.

**Cost.** A title with an unexplained future date, such as `Report 15.3.2027`, is refused. A date that no format reads, such as one with a month's name in another language, is still ignored without an English label.

**Tests.** `known/title_earliest_date_paid_now` and the test in `titles.rs`.
