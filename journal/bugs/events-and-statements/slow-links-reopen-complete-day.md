# Slow requests to the ledger reopened a complete day

**Found by** a model that tested the fixes to statements.

**How it showed.** Around midnight, the requests of three of four members took 15 s. The block time went back, and a day that was `complete` got
another payment.

**Cause.** A member's clock reading is stamped on arrival, so transit time looked like a wrong ledger clock, which a majority overrides.

**Fix.** The majority cannot move the time below the previous block's by 60 s or less.

**Cost.** While such a delay lasts, statements are dated early by up to that delay.

**Tests.** The scenario `known/slow_links_reopen_complete_day`.
