# A repeated restore of the ledger stops a payer while a member is offline

**Found by** a model that tested the operator's tools.

**How it showed.** A payer had been sealed once, and `kupari ledger restore` ran twice. With one member offline or abstaining, the payer waited for the closing window,
and its status said "3 members have reported, and 3 are needed".

**Cause.** The second restore finds the seals of the first under way, so they need every report. The status always printed the quorum size.

**Fix.** Partial. An [abstainer reports](bug-abstainer-blocks-interrupted-seal.md), and the status names the missing members. The wait for an offline member remains.

Exempting the first restore's seals is unsafe. The directory may be a snapshot from just after that restore. The ledger may then have run with only the
member that is now offline, and ended the seal by timeout with a lock that only that member holds, and counts as saved. The directory and the
other members' views are the same in both cases. Only the wall clock differs, and no seal's safety depends on it so far. That option was not built.

**Cost.** The payer pauses until the offline member returns, or for the closing window.

**Tests.** The scenario `repeated_restore_stops_payer`, which passes with `--abstainer` and is an expected failure without it.
