# An interval clock replaces the median of three

## Problem

The [median of three clocks](clocks.md) had twelve known issues, in which payments were paid early, paid after their expiry, held or misdated.
Its samples travelled one way, so they bounded the time only from below. The upper bounds were constants: 500 ms, three blocks and 12 hours.
Each fix added a special case.

## Options

An answer to a nonce was read within its round trip, so it gives both bounds. With v votes, the interval runs from the v-th largest lower bound
to the v-th smallest upper bound. A model enumerated 6,772 cases: 2 to 7 members, any outages, and up to max(1, f) wrong clocks.

| v | Wrong intervals | Stalled despite a quorum, from 4 members |
|---|---|---|
| f + 1, members only | 44 | 0 |
| A majority of all sources | 0 | 1,510 |
| max(2, f + 1, a majority of the answers) (chosen) | 0 | 0 |

That enumeration is now a unit test of the real code.

**Cost.** A wrong clock of an honest machine counts among the f. If only three sources of a four-member network answer, a wrong local clock and a liar
outvote the third, where the median waited. That waiting was itself a known issue, because the same answers arise from one wrong peer.

## What the model omitted

- **The order of the first answers.** The node and the ledger alone are a majority of two answers. So for 5 s, which exceeds a peer's longest reconnection
  delay, v is a majority of all sources. It is capped at the quorum, or three members would wait for a silent ledger.
  With four members, one wrong clock and a silent member and ledger, no bound had three votes, and the simulator's first payment took over 5 s.
  So the phase ends one second after a quorum has answered, if that is at least three members. Ending it at once would let two wrong clocks that answer first decide.
- **Partitions.** If a silent source lost its vote at once, an isolated node would lose its interval. A sample stays, widened by 500 ppm, until it is
  ten minutes old and a quorum has newer ones.
- **Traffic.** The sources are queried in turn, which is 5 queries per second at 300 members. Retries happen only while the interval is wider than 1 s,
  and back off, because overload widens it too. Without any answer, the rate settles at no more than 15 per second. Reading the interval takes constant time.
- **A pause that the monotonic clock misses.** It shows as a step of the system clock once that is corrected, so a step restarts the measurement.
- **Events before the first answers.** A rollback must take effect at once, so its record cannot wait. Instead the log entry that contains an event waits
  for a narrow interval, a quorum's answers or the 5 s, and is dated then. A payment needs a quorum anyway.
- **The default expiry.** A stored payment has only its `accepted_at`. One record marks where the queue stops and resumes trusting that time, so no
  payment's encoding changes. A payment that an isolated node accepts can therefore live longer than 24 hours.
