# Index relocation skips sibling repair

**Found by** a model that tested storage. The README's known issues have the trigger and the effect.

**Cause,** by reading. Since 7829f5b, the relocation fails before the history is fetched from a sibling.

**Fix.** None is in effect.

**Tests.** The scenario `known/index_relocation_skips_sibling_repair`, an expected failure.
