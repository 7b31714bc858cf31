# What one member can cost another

## The problem

The released build had a limit for each attack that somebody had thought of. An audit found more:

| Attack | Effect |
|---|---|
| One 16 MB cut update that repeats a header with 5,151 valid certificates | 86 s in one step |
| 297 bundles that wait ahead of the cut, each smaller than the honest one | The honest bundle was evicted, and 0 of 20 payments were saved |
| Small valid bundles from 99 members | A payer's own bundle waited 19.6 s |
| Two messages of unverified remittances | 209 MB pinned for ever |
| A bundle that cannot be applied, with ever new certificates | One pairing each, unpaced |
| Payments of one minor unit to oneself | Full bundles for free |

The limits had two flaws in common. They looked at a message, not at its sender: "evict the largest" and "evict the oldest" both let a
flooder choose the victim. And an equal share had to be large enough for an aggregator, so 99 shares were far too much.

## The mechanism

Everything is now charged to a member, in one of two ways.

- A **rate** is a `FairShare`: a small reserved rate per member, and one spare rate for all. The queue of catch-up answers already worked like
  this. Now bytes and messages read, verification, bundled bytes and forwarded bytes do too.
- **Memory and turns** go against the member with the highest recent `Usage`. Flooders must keep a buffer full, whereas an honest member needs much of it briefly.

Verification is charged only if it does not advance the cut. Otherwise the reserved rate would have to cover an aggregator's certificates.
`dispatch/bounds.rs` matches every type of message, so a new type does not compile until it states its bound.

## Options that lost, on paper

- Measuring each handler's time. It would catch costs that nobody foresaw, but the core would no longer be deterministic, and a descheduled thread would blame a peer.
- Truncating a cut update at a number of certificates. A part of an update may be insolvent, so a member far behind might never apply anything.
  Updates are verified in steps instead, which also helps with honest ones: 300 heads with their own certificates took half a second in one step.
- Only refusing self-payments. They are refused now, but two accomplices can pay each other just as freely. The share of bundled bytes is the real bound. It is
  3 MB/s for 99 payers, down from 20 MB/s, which a thin link still cannot carry. Only a fee, or one row per payee, would end that.

## Wrong guesses

- The first pool never evicted an owner within an equal share. Its test failed: 99 owners within their shares fill the pool, and an honest large
  message is the only candidate. API tokens need the opposite, since an honest token holds its few connections for hours. So the pool has two
  policies: by average use for brief leases, and by current use for lasting ones.
- The first reader slept until the allowance that had paid was out of debt. A member that overdrew its reserved rate by one chunk thus never
  reached the spare rate, which would have held an aggregator to 220 kB/s. The test of 99 flooders showed two of them taking the whole spare rate.
- Doubling the timeout of a receipt query stopped duplicate pages, but a payee then needed up to 24 s to recover from an outage, and a scenario
  failed. The send scheduler now drops a page that equals one which it is still sending.
