# Two commands that redeemed one request both asked for a payout

**Found by** a model that tested the manual's procedures on a network that was founded without the devnet.

**How it showed.** The issuer ran `kupari ledger redeem` twice within one block interval. The wallet was debited once, but both commands printed `"is_repeat": false`.

**Cause.** The command looked the id up among the executed redemptions before it submitted, and ignored the outcome. Within one interval both commands also sign the same transaction, so both got its outcome `applied`.

**Fix.** The ledger answers a redemption whose signed transaction it already knows with 208. A command reports a repeat after that answer or the outcome `redundant`, if either answers its first submission.

**What is open.** A model that tested the fix showed both of these.

- A later submission of a command may meet its own earlier one, so it decides nothing. If a restart of the ledger loses the first submission and a second command executes the request, both report no repeat
  (`operator/ledger_restart_hides_repeated_redemption`, an expected failure). Counting every such answer as a repeat was rejected: a lone command would then report a repeat after any lost connection.
  A fix needs an id of the command in the ledger's durable state.
- The repeat of an interrupted command now reports a repeat within the same block interval too, as it always did after it. No fix exists: the second command cannot tell an interrupted first one from a paused one
  that will ask for the payout. The messages and the manual now say that the payout is then still due.

**Test.** `operator/concurrent_redemption_is_no_repeat`, which failed without the fix.
