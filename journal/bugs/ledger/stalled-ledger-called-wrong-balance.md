# The benchmark called a stalled ledger's balances wrong

**Found by** models that ran benchmarks on an overloaded machine. Six runs ended with `WrongSettledBalance`, and three of them were never examined.

**How it showed.** With four members and the ledger paused for 26 s at the end of the load, the benchmark reported four wrong settled balances. They were the opening ones.
In a repeat on the fixed build, the ledger settled within 4 s of the benchmark's end and the pause. The data of the three earlier runs is gone, so their cause stays unknown.

**Cause.** The benchmark waits for a time, and then checked the balances however few blocks there had been.

**Fix.** If it times out before the challenge window and four more blocks, a difference is the violation `LedgerStalled`. The run fails as before, and no timeout has changed.

**Cost.** None.

**Test.** `wrong_answers_and_balances_are_found` covers the verdict. The paused ledger was run once by a script on each build.
