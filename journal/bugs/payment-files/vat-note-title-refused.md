# A note above a title's date refuses the file

**Found by** a model that tested the fixes of payment files.

**How it showed.** A file is refused if a future period end, due date or delivery date in its title follows a line such as `Amounts do not include VAT` or `Vessel,Aurora`.

**Cause.** By reading: `titles.rs` takes the negation for a deferral, or the value above for the date's label. Both rules were added against early payments.

**Fix.** A tax note that ends its line is no deferral. `Year to date`, `Net 30 day` and `Holliday` are no labels. `ETA` or `Delivery` to the left of a date is its label, unless the
field above looks like one, or `Delivery` is below a key such as `Type`. In a column's name, a final `payment terms` no longer forms `date payment`.

**Tests.** `known/vat_note_title_refused` and the tests in `titles.rs`. The old and new code were also compared on 14,000 generated files. That showed two early
payments of the first attempt: `Type,Debit` above `Delivery,DATE`, and `Filter,Not before` above `Due,DATE`.
