# A pain.001 date under another name was ignored

**Found by** a model that tested payment files, by reading.

**Symptom.** A date in `RqstdDt`, or a `ReqdExctnDt` inside another element, was ignored, and the file was paid at once.

**Cause.** Only direct children with one of four fragments in their names counted as misspellings.

**Fix.** The message, its header, a group and a transaction may have no other date than those of the standard. A first fix looked only at direct children, and another model passed `DueDate` and nested dates through it.
A file without any date is still paid at once, like a CSV file without one. Nothing in it asks for a later time, and 0.8.0 accepted it.

**Test.** Four cases in the table of errors in `pain_file/tests.rs`, and `known/pain_date_is_ignored`.
