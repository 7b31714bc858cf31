# A double spender kept its bond

**Found by** a model that tested seals with dishonest members.

**How it showed.** A payer signed two payments at one index, for the two sides of a partition. It was not slashed if a seal executed one of them,
if both sides had locked a common batch first, or if it published only the certificate of a skip above the payment.

**Cause.** Honest members held both signatures and dropped them. The audit kept one lock per payer, the first that a merge overtook, and compared it
only with recent batches and receipts. A lock that a seal executed, or that a descendant's certificate decided, lost its signature. By reading, two
locks that a skip replaced were lost too, and so was any lock whose other half was at a member that was away during both passes.

**Fix.** One rule replaces the cases: every lock, other than a skip, that is released without being applied as a batch goes into
`state/released.rs`. The state records for each peer how far it has been shown that list, and the peer compares each header with every signed
header that it holds. What counts as fraud is unchanged: two headers of one session, which an honest payer never signs.

The list must be bounded, and a payer can fill it for free. So a payee also writes such a header to its history, and a member without a
quorum stops locking for a payer that has filled half of its share. Two stricter options were rejected by calculation. Writing every released header
to the history costs a member that merges once a second up to 7 GB a day. Refusing locks whenever the list is full would stop a slow member from endorsing
honest payers, because showing 200 headers to 300 peers takes it almost four minutes.

**Cost.** Two new records and a history entry without an event. At most 2.5 MB more state at 300 members, which stays while a member is absent.
The audit sends at the same rate as before, but for longer after a merge that releases many locks.

**Tests.** `leader/audit/tests.rs`, and in `tests/scenarios/seals`: `repro_seal_hides_double_spend.py` and `repro_locked_chain_hides_double_spend.py`.

**Expected failures.** `seals/restarts_hide_double_spend` shows what remains: an applied batch that pays no honest member is only in memory.
With `--timeout 135`, the audit's second pass did not find the fraud either.
