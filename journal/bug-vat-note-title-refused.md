# A note above a title's date refuses the file

**Found by** a model that tested the fixes of payment files.

**How it shows.** A file is refused if a future period end, due date or delivery date in its title follows a line such as `Amounts do not include VAT` or `Vessel,Aurora`.

**Cause.** By reading: `titles.rs` takes the negation for a deferral, or the value above for the date's label. Both rules were added against early payments.

**Open.** No fix was tried.

**Test.** `known/vat_note_title_refused`, an expected failure.
