# A row was paid before the time of `--process-after`, or of a misspelled element

**Found by** a model that tested payment files as a clerk.

**Symptom.** A past `process_after` cell overrode a later `--process-after`. By reading, a misspelled `ReqdExctnDt` was paid at once. Also by reading, a run omitted its `check_version` if an empty node reported format version 8, and a check called a new member unknown.

**Cause.** The cell always won. Unknown elements were ignored. The format version came from any node, and only a submission confirmed the list of members.

**Fix.** The later time wins, as for a payment date. A similar element is an error. The version comes from the node that has answered the check, and a check confirms the list too.

**Cost.** A row that an earlier release submitted with such a cell and option is `rejected` in a repeat.

**Tests.** The table `dates`, and `invalid_element_is_reported_with_its_line`. The last two changes have no test.
