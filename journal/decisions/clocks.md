# The clock by which payments become due and expire

The [interval clock](interval-clock.md) has replaced this design.

## Problem

The leader's clock alone decided both. Two seconds at +30 days paid a payment that was due in 29 days, and expired another.

## Options

| Option | Result |
|---|---|
| The ledger's time | Moves the single point of failure, and is up to a block old after a start. |
| The earlier of the node's and the ledger's | Nothing is early, but a clock that is behind pays a payment after its expiry. |
| Act only where the two agree | Safe, but one clock that is a day ahead stops every payment, since the default expiry is a day. |
| The median of the node, the ledger and the other members (chosen) | One wrong source has no effect. With two sources it falls back to the previous row. |

Members send their time when a link opens and once a minute. Samples advance with the monotonic clock.

## What the simulator found

The fault `BreakClock` moves one clock by a minute or a month. The first version passed the 66 fixed seeds and failed more than a dozen of the
first 1,000 random ones.

- A new leader with a slow clock accepted a payment before it had any other source, and the default expiry counted from that time. It now
  starts from the time of the member's latest record.
- The first peer to connect counted as "the other members". The median now needs samples from a quorum.
- The fault itself moved from one clock to another, while old samples of the first were still in use. That is two wrong clocks, which the design
  does not tolerate, so a run now breaks one.

These three were fixed together, so the share of each is not known.

A unit test caught another mistake: moving the ledger's estimate toward the peers' within its uncertainty of one block let wrong peers alone
make a payment due a block early. That adjustment now applies only to the upper bound.

**Expected failures.** `known/two_wrong_clocks_pay_early` sets the payer's and the ledger's clocks ahead. They did no harm while the ledger heard the other members' clocks.
