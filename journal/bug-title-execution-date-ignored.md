# Title execution date ignored

**Found by** a model that tested payment files. The README's known issues have the trigger and the effect.

**Cause,** by reading. A title's date is parsed in fewer spellings than a column's.

**Fix.** None is in effect.

**Tests.** The scenario `known/title_execution_date_ignored`, an expected failure.
