# The collapse on uneven links

## The problem

With a third of 300 members behind far, thin links, release 0.1.0 had a p99 of 49 s at 6,000 payments/s. Relays were chosen at random, so most
shards crossed a long link. A member that missed a bundle asked a far peer for a cut, three times as large, over the same link. More members then
missed bundles. Switches that were told each member's site brought the p99 to 0.9 s. The work was to get that result from measurement, on any shape
of network, with members that lie. [Uneven links](../../internals/uneven-links.md) describes the result.

## Options

| Question | Chosen | Rejected, on paper |
|---|---|---|
| How an aggregator learns the distances between others | Every member broadcasts its round trips. | Network coordinates: one liar moves everybody's. Its own round trips alone: two sites at the same distance look like one. |
| How bandwidth is measured | Acknowledgements time that broadcast. | A test transfer on each of 45,000 links |
| Who decides that a member skips its turns | The member itself, so a lie affects only the liar. | Each payer by its own distances: payers split among aggregators. A vote: Byzantine members could remove honest ones. |
| Groups | Clusters of a growing radius | A fixed number of clusters, which depends on the shape |

## Each change by itself

The send scheduler alone did not end the collapse: one run of 30 s on real machines had a p99 of 37 s on Far and thin. The other changes were
separated only in the [simulator](link-model.md), which overrates early shards. Each figure is one run of 40 s on Far and thin, as p50 / p99 in ms.
The scheduler and the backoff of requests were always on.

| Change | Only this one | All but this one |
|---|---|---|
| None | 630 / 3,249 | 395 / 859 |
| Repair from near peers | 509 / 1,234 | 395 / 883 |
| Keeping early shards, and awaiting up to 32 bundles | 490 / 1,245 | 395 / 881 |
| Relay groups by distance | 459 / 5,344 | 400 / 900 |
| No turns for distant members | 408 / 5,709 | 499 / 1,101 |

Either of the first two stops the feedback. The last two lower the median, but alone they leave a longer tail than none.

## Wrong guesses

- **That a queue drains by itself after an outage.** After a partition of 12 s on Far and thin, finality took another 12 s to return to normal.
  Every member whose merge jumped past a lock showed that lock to every peer, 11 MB/s in all, and repair credit was not released. Audits are now paced to 64 KB/s.
- **That one timeout could serve near and far requests.** A slow far answer lengthened it for the near ones too. Each has its own now.
- **That late shards mean bad relays.** See [what the seeds found](link-model.md#what-the-seeds-found).
- **That one payer's burst is limited by the protocol's traffic.** Its API sent 650 bytes of JSON per payment, several times everything else, over the same
  100 Mbit/s. Compression took that run from a p50 of 1,804 and a p99 of 12,556 ms to 773 and 5,682.

## The remaining limits

[Many machines](../measurements/many-machines-figures.md#on-uneven-networks) has the figures.

- **Far and thin** is now as fast as Far, so distance is the limit. Shards are 80 of 84 MB/s, and cut replies under 0.1 MB/s.
- **One payer with the network's whole burst** misses 2 s. Its two-core machine has no idle time: about 40% goes to the network tunnel, 30% to its
  leader, whose profile is flat, and 10% to another member's leader. It sends 14 MB to each sibling for 3.8 MB on its API. A payer also gets at most 32,768
  payments into a cycle. Payments from the other two sites kept a p99 under 1.4 s.
- **Recovery takes 8 s, not 5,** when a third of the members return behind far, thin links. Most delayed payments arrive about 6 s after the return.
  20,000 links are dialed again, and cut replies and link reports then take 9.5 and 8.3 MB/s. The shares of these causes were not measured. In another run, the test network
  itself lost links of one machine, and the p99 was not normal 19 s after the return. With a site of six cut off, it was normal after 4.2 s, but
  later seconds reached 1.9 s.
- **Uniform** has the same median as release 0.1.0, and the same median p99 over 10 s windows, 545 against 544 ms. But two of three runs began with a window at
  about 800 ms, and none of the release's three did. In five earlier runs of 20 s, each build had one. Payers outside one site are the slow ones, which suggests that their
  batches miss the bundle. One quiet payer also waited 3.4 s once, for an unknown reason.
- **A member whose siblings share its thin link** failed over repeatedly on an earlier build, and hardly paid until the limit ended. That was not measured again.
