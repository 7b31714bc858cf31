# A terminal run saved `ignore` without asking

**Found by** a model that tested payment files.

**How it showed.** An empty column `Action` was saved as ignored. The next file had `On hold` there, and was paid.

**Cause.** The terminal accepted every proposal, and `ignore` has fewer checks than a built-in harmless column.

**Fix.** The terminal asks about every unknown column. A draft never proposes `ignore`: an empty column must stay empty, a column of yes and no gets no proposal, and any other gets the new rule `free_text`, which keeps the checks. `ignore` stays unchecked, because it is the only override.

**Cost.** One more question per column. Profiles that an earlier release saved may have unasked rules, which cannot be told from chosen ones.

**Tests.** `proposed_rule_stops_a_later_file_with_an_instruction`, and the scenario `files/unasked_ignore_rule_pays_held_rows`.
