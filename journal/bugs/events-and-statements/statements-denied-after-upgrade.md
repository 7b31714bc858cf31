# Past statements got 404 after the upgrade from 0.1.0

**Found by** a model that reproduced the known issues.

**How it showed.** The ledger was unreachable. After the upgrade from 0.1.0, past statements got 404 and the lists were empty.

**Cause.** The migrated view has a settlement count of 0.

**Fix.** With a checkpoint in that view, the answer is 503 until the member has a later block.

**Cost.** None in stored or wire formats.

**Test.** The scenario `known/statements_denied_after_upgrade`.
