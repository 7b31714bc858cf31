# One redemption was paid out once per Unicode spelling

**Found by** a model that tested membership and the contract.

**How it showed.** Three requests with canonically equivalent ids all succeeded, and `kupari ledger redeem` printed three ids. The wallet fell once.

**Cause.** The ledger normalized the id and answered the later requests as repeats. The issuer's books compare the id as printed.

**Fix.** The ledger admits only an id in normalization form C, and `member redeem` writes that form. `ledger redeem` also says whether an earlier command has
executed the request, which covers an id that an earlier release has executed in another spelling.

**Cost.** A request file with another form must be written again.

**Tests.** `membership/redemption_paid_out_for_each_spelling`, `redemption_needs_the_owner_and_the_issuer_and_executes_once`.
