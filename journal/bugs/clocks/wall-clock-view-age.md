# Wall clocks decided whether a ledger view was fresh

A model that tested the known limits cut a quorum off from the ledger, with their clocks 8 days behind or the ledger's 8 days ahead. They saved a payment
of funds that a closing had released. One leader's clock 4 days ahead stopped its member, with no other fault.

## Cause

A view's age was the leader's Unix time minus the block's timestamp.

## Fix

Every node keeps an upper bound on the ledger's height: a height that the ledger signed with a nonce, plus one block per interval of monotonic
time since the nonce was drawn (`node/height_poller.rs`, `leader/view_age.rs`). The age is the distance from the member's view to that bound.
The answer is stored with the boot id and the uptime, so the bound outlasts the process (`ledger_link/height_store.rs`). A first version lacked that, and
failed the cluster test that restarts every node during a ledger outage. After a reboot, a leader that cannot reach the ledger asks the other members, and takes the (f + 1)th lowest bound, which is at least an honest one's.

| Rejected | Why |
|---|---|
| The monotonic time since the view arrived | A proxy that delays views, or a process that is paused before it reads one, makes an old view fresh |
| The members' median clock | It is wrong in the reported case, and does not help against a wrong ledger clock |
| Storing only the age | It omits the time for which the node was down |

## Cost

One small query per node every 19 blocks, and two new peer messages. Payments stop up to 19 blocks before half the closing window has passed.

If the whole network reboots while the ledger is unreachable, payments now wait for the ledger. Only a wall clock could tell a restart of a
minute from one of a month, after which funds may have been released.

A model that tested this fix found two more cases of that cost. In both, 0.1.0 keeps paying, and this release waits for the ledger:

- **Members that are down count as rebooted.** Of four members, one is down and two reboot. Those two get one answer. They would see the same if they
  had been off for a month, the fourth member were partitioned, and the answer came from a Byzantine member whose funds a closing has released.
- **The upgrade from 0.1.0.** Its data has no answer to a nonce and no uptime. A block's timestamp and a file's modification time give an age only
  with the wall clock. Trusting that once, at the migration, would restore the bug for every network that upgrades with slow clocks.

Both stay, as the expected failure `upgrade_in_ledger_outage_stops_payments`. The status wrongly blamed an old block; `waiting_on` is now
`the ledger's current height`.

Linux's monotonic clock does not count a suspension of the machine. That was [fixed later](suspension-hides-view-age.md).

## Tests

The tests in `leader/view_age.rs`, `member_that_restarts_in_a_ledger_outage_pays_until_half_the_closing_window`, and the scenarios
`slow_clocks_endorse_released_funds` and `fast_leader_clock_stops_member`.
