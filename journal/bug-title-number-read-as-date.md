# Title number read as date

**Found by** a model that tested payment files. The README's known issues have the trigger and the effect.

**Cause,** by reading. Since e8dc14b, `find_title_date` takes years and numbers for dates.

**Fix.** None is in effect.

**Tests.** The scenario `known/title_number_read_as_date`, an expected failure.
