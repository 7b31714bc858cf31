# The test of consecutive disk losses raced with the finisher

**Found by** a run of the cluster tests at a load average of about 1,000.
`consecutive_disk_losses_give_a_double_spender_one_certificate` failed once in three runs. Its logs are lost, so it is inferred, and not
proved, that the race below caused that failure.

**How it showed.** With a 6 s delay between the test's last two bundles, three of three runs failed: members 0, 1, 4 and 5 objected to
the second payment, where the test expects 0 and 1.

**Cause.** The test was wrong. Members 2 and 3 lock the first payment, and after `finish_delay_ms` (2 s) they get it certified, as they
must. Members 4 and 5 then rightly refuse the conflicting payment.

**Fix.** The test partitions members 2 and 3 from the other honest members before they lock. Its assertions and timeouts are unchanged.
Members 0, 1, 4 and 5 and the double spender are still a quorum, so only the abstention prevents a second certificate. The product is unchanged.

**Test.**

| Condition | Result |
|---|---|
| Plain | 12 of 12 pass |
| The 6 s delay | 3 of 3 pass |
| One core | 6 of 6 pass |
| Random pauses of every process, up to 3 s each | 10 of 10 pass |
| The abstention check removed | fails, because nobody objects |

**Unexplained.** The random pauses did not hit the race in 15 runs of the old test, but one of those runs failed otherwise. Its ledger wrote
no block for 2.3 s, then closed every connection, and never logged or wrote again. Member 1 cannot end an abstention without new blocks, so
the test timed out. This fits a SIGKILL during a pause, on a machine that ran other fault tests, but the exit status was not recorded. It did
not recur.
