# The collapse on uneven links

## The problem

With a third of 300 members behind far, thin links, release 0.1.0 had a p99 of 49 s at 6,000 payments/s. Relays were chosen at random, so most
shards crossed a long link. A member that missed a bundle asked a far peer for a cut, three times as large, over the same link. More members then
missed bundles. Switches that were told each member's site brought the p99 to 0.9 s. The work was to get that result from measurement, on any shape
of network, with members that lie. [Uneven links](../docs/uneven-links.md) describes the result.

## Options

| Question | Chosen | Rejected, on paper |
|---|---|---|
| How an aggregator learns the distances between others | Every member broadcasts its round trips. | Network coordinates: one liar moves everybody's. Its own round trips alone: two sites at the same distance look like one. |
| How bandwidth is measured | Acknowledgements time that broadcast. | A test transfer on each of 45,000 links |
| Who decides that a member skips its turns | The member itself, so a lie affects only the liar. | Each payer by its own distances: payers split among aggregators. A vote: Byzantine members could remove honest ones. |
| Groups | Clusters of a growing radius | A fixed number of clusters, which depends on the shape |

## Wrong guesses

- **That a queue drains by itself after an outage.** After a partition of 12 s on Far and thin, finality took another 12 s to return to normal.
  Every member whose merge jumped past a lock showed that lock to every peer, 11 MB/s in all, and repair credit was not released. Audits are now paced to 64 KB/s.
- **That one timeout could serve near and far requests.** A slow far answer lengthened it for the near ones too. Each has its own now.
- **That late shards mean bad relays.** See [what the seeds found](link-model.md#what-the-seeds-found).
- **That one payer's burst is limited by the protocol's traffic.** Its API sent 650 bytes of JSON per payment, several times everything else, over the same
  100 Mbit/s. Compression took that run from a p50 of 1,804 and a p99 of 12,556 ms to 773 and 5,682.
