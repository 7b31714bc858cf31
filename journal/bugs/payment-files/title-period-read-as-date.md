# The end of a period in a title was read as a date of payment

**Found by** a model that tested the fixes of the queue, of payment files and of the console.

**How it showed.** `Payments 1.1. - 28.02.2027` and `Payroll for the month ended 28 February 2027` were refused before that day.

**Cause.** A period needed a complete date as its start, and `ended` was unknown.

**Fix.** The start takes its missing month and year from the end. A bare number is a start only after a word like `Payments`, because in `Payment run 3 - 15.3.2027` it is not one.

**Cost.** `Payments 1 - 28 February 2027` stays refused in January, like its full spelling: no payment of that period is due. The first script expected it to be paid.

**Tests.** `known/title_period_read_as_date` and the test in `titles.rs`.
