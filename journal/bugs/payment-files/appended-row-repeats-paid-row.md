# A row that repeated a paid row of its own file was paid

**Found by** a model that tested payment files as a clerk and a treasurer.

**Symptom.** A row with the shipment or the reference of a paid one, and one empty cell, stopped a file of its own. Appended to the paid file, it was paid.

**Cause.** Paid rows of the file are compared only by the rule for one file, which needs equal shipments and legs. The recorded size of a group, which tells an added row from a resumed one, covered only invoices.

**Fix.** Groups also join rows by reference and by shipment.

**Cost.** A file with such rows that an earlier release has paid in part needs an override to resume.

**Tests.** The scenario `files/appended_row_repeats_paid_row`.
