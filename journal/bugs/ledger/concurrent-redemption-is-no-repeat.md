# Two commands that redeemed one request both asked for a payout

**Found by** a model that tested the manual's procedures on a network that was founded without the devnet.

**How it showed.** The issuer ran `kupari ledger redeem` twice within one block interval. The wallet was debited once, but both commands printed `"is_repeat": false`.

**Cause.** The command looked the id up among the executed redemptions before it submitted, and ignored the outcome. Within one interval both commands also sign the same transaction, so both got its outcome `applied`.

**Fix.** The ledger answers a redemption whose signed transaction it already knows with 208. A command reports a repeat after that answer or the outcome `redundant`, if either answers its first submission.
A later submission of the same command may meet its own earlier one, so it decides nothing. Two concurrent commands can therefore still both report no repeat if the first submission of the second one gets no outcome.
Closing that needs an id of the command in the ledger's durable state. The manual's rule, one payout for each member and id, covers it.

**Test.** `operator/concurrent_redemption_is_no_repeat`, which failed without the fix.
