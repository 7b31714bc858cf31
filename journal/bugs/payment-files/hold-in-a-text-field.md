# A row that said `On hold` in its memo was paid

**Found by** a model that tested payment files.

**Symptom.** `On hold` in `memo`, `DO NOT PAY` in `reference` and the note `HOLD - damaged goods` were paid. In another note, `On hold` stopped the run.

**Cause.** Only columns that set no field were searched, and a single word counted only as a whole cell.

**Fix.** One function reads every text, metadata value and ignored cell, also of pain.001. A prohibition counts anywhere, and a word such as `disputed` if it is a whole clause.
The titles' rule, in which such a word counts anywhere, would stop `Cancelled trip fee`. Only new rows stop a run, so a file that an earlier release has paid in part still resumes.

**Cost.** An ordinary text such as `Hold 2` needs an override.

**Tests.** `only_an_instruction_in_a_text_field_stops_a_run`, and the scenario `files/run_differs_from_its_preview`.
