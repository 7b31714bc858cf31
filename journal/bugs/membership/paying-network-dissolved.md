# One member dissolved a network that was paying

**Found by** a model that tested the contract as a dishonest member.

**How it showed.** With one of four members offline, a dishonest one asked to leave, endorsed every payment and never sent `Ready`. Two closing windows
later it dissolved the network.

**Cause.** The ledger refuses a dissolution if an accepted head names a recent block. But payers named a later block only for a member that abstains.

**Fix.** Once a handover has stalled for half a closing window, every payer names a block that is half a window old, and renews that four times per window.
A member whose view is older endorses nothing anyway, so no endorser is lost. The watcher submits a checkpoint at each renewal, so the rule holds without payments
and with any settlement interval.

**Cost.** During such a stall, four empty headers per payer and four checkpoints per closing window.

**Tests.** `contract/one_member_dissolves_paying_network`.
