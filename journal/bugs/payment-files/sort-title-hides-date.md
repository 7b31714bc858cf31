# A report's sort order hid its date of payment

**Found by** a model that tested the fixes of payment files.

**How it showed.** A file with a future date below `Sorted by,Due date`, `Approved by,Ann` or `Created,DATE` was paid at once.

**Cause.** The field above a date was taken for its label, although it was a key or a value in its own row.

**Fix.** Such a field never excuses a date. It is recognized by a key such as `Sorted by` or one with a colon, or by its own date. Words for a payment in other
languages, such as `Zahlung`, also keep a date's left label.

**Cost.** A due date below `Filter,Due date` needs a label of its own.

**Test.** `known/sort_title_hides_date`.
