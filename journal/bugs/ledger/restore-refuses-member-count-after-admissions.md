# A restore of the ledger refused a valid `--members`

**Found by** a model that tested the manual's procedures on a network that was founded without the devnet.

**How it showed.** Four founders had admitted five firms, and five members survived. `kupari ledger restore --members 5` answered that the count must be 1 to 4.

**Cause.** The check used the genesis file, before any node had presented a later roster.

**Fix.** The count is compared with the committee of the restored chain. A higher one is refused once a quorum follows that chain.

**Test.** `operator/ledger_restore_refuses_member_count_after_admissions`, which failed without the fix.
