# An admitted firm that had left could not install its nodes again

**Found by** a model that tested the manual's procedures on a network that was founded without the devnet.

**How it showed.** After the return of its bond, `kupari member join` got `forbidden`. The address book then lacked the firm, so `kupari member init` failed too, and it could not read its backup on a new machine.

**Cause.** The command read the firm's published addresses from the latest view, which the ledger refuses a former member.

**Fix.** After that refusal, it reads them from the last block that the ledger keeps for the firm.

**Test.** `operator/former_admitted_firm_cannot_reinstall`, which failed without the fix.
