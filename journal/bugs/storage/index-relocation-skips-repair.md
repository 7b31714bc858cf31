# A node with a new index volume did not repair its history

**Found by** a model that tested the ledger and storage fixes.

**How it showed.** With an unreadable previous index and one corrupt history entry, a node never started, although its sibling had the entry.

**Cause.** The relocation verified the history, and failed before the repair from a sibling.

**Fix.** It repairs the history if the verification fails, and verifies it again.

**Cost.** Such a start waits for a sibling, even if the previous index becomes readable meanwhile. A restart reads that index again.

**Tests.** The scenario `known/index_relocation_skips_sibling_repair`.
