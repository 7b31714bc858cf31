# Three fault tests lost races on a busy machine

**Found by** CI, and by runs beside other builds. The product is unchanged, and so are the tests' assertions.

| Test | Cause | Fix |
|---|---|---|
| `known/blocked_payment_loses_reserved_funds` missed its set-up. | `kill` returns before SIGSTOP takes effect, and the other threads run until one has handled it. On a busy machine, a paused ledger answered 78 of 300 requests. | `stop_process` waits until every thread has stopped. The ledger then answered none of 300. |
| `known/backup_seal_ends_by_quorum` could report a loss. | The promise needs member 3 to report within the closing window. The test's own waits used 28 of the window's 32 blocks, so it could leave the fault model. | The window has 80 blocks. Member 3 still returns 12 blocks after the others, and the test still fails if a quorum may end the seal. |
| `consecutive_disk_losses_give_a_double_spender_one_certificate` needed its second recovery to take under 10 s. | The first member then requested a handover, which retired the forgotten shares. | A proxy rejects the transactions of both members. |

`stress/mass_expiry` and `clients/mass_expiry_blocks_payments` keep their limit of 2 s, which is the promise. At a load average of 60 on 32 cores, their slowest payments took 0.14 and 0.24 s.
