# A file's unit, date of payment or payer was ignored

**Found by** a model that tested the fixes of the queue, of payment files and of the console.

**How it showed.** A file with the title `Amounts in cents` was paid in euros. A future `Invoice payment date` or `Order execution date`, and another member in `payer name`, were ignored.

**Cause.** Titles were checked only for currencies. One unrelated word excused a whole column name. A payer column needed an exact name.

**Fix.** A title with a fraction or a multiple of the unit is refused. A name that contains a date of payment is never excused. A payer column is recognized by its start.

**Cost.** None known.

**Tests.** `known/stated_unit_date_or_payer_ignored`, and the tests in `currencies.rs` and `constraints.rs`.
