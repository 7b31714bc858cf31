# The bytes and packets of a bundle

## The problem

Shards were 95% of the bytes among members. On two-core machines each packet also costs 60 to 100 µs in the tunnel, and the aggregator's machine was short of that time.
`kupari-sim load` now prints the messages, segments and bytes per bundle and member, and `--timeline` prints them by second.

## The floor

At 6,000 payments/s and a bundle every 100 ms, a bundle has about 165 headers and 500 rows. An endorser needs each payer's signature (64 bytes) and the root of its details (32),
because it locks the header and may have to show it as evidence. With the payer and the rows, that is about 19 KB, or 14 segments.

| Per bundle and member, with 300 members on three sites, in the simulator | Before | After |
|---|---|---|
| Shards | 42.7 KB | 25.2 KB |
| Notices, and the relays' tasks | 1.3 KB | 1.4 KB |
| Messages of all types | 29.3 | 22.3 |
| TCP segments of all types, without acknowledgements | 49.7 | 35.2 |
| p50 / p99 | 216 / 314 ms | 210 / 305 ms |

These are single runs of 10 s with pipelining, and the changes were not measured apart. The remaining third above the floor is eager parity (20%) and the proofs.

## What changed

- **Reserves.** A fifth of parity is forwarded at once. The other parity waits at relays, which forward it if too few shards reach them. A relay is in its own group, so this takes no request.
- **Shards fill whole segments,** at least two, because one acknowledgement covers two.
- **No direct notices.** They were 300 of the aggregator's packets. Every decodable set of shards includes one whose relay forwards the signed notice.
- **Repair by shards.** A member asks for as many shards as it lacks, instead of a copy in full form or a cut. An attempt that completes its bundle is refunded to the rate limit,
  so a member whose relays withhold can repair every bundle, and one on a full link cannot.

## Options that lost, on paper

| Option | Why not |
|---|---|
| Omitting signatures for bystanders | A Byzantine aggregator could then have any header locked. |
| Half-aggregated Ed25519 signatures, which save 32 bytes per header | Fraud proofs, heads and seals need single signatures. |
| Parity that the aggregator adds after complaints | Each turn would begin with failed bundles while relays withhold. |
| One copy per site, split into shards there | Two relays in a row fail five times in nine if a third withhold. |

## Wrong guesses

- **That a delay of 30 to 90 ms for reserves is cheap under attack.** Intervals and timeouts are multiples of the round. With a third of 100 members silent, the simulated p99 rose from 1,088 to 2,645 ms.
  Reserves now leave at once while a sixth of the recent shards are missing, which gave 1,531 ms. That is still slower than always sending all parity.
- **That the member on too thin a link lacked bandwidth.** Its link was half idle. It repeated queries whose answers were still queued, and took aggregators for late because it learned of certificates
  slowly. Its timeouts now follow the duration of its cuts. The test still depends on its seed: three other seeds exceeded its limit for the other members, before pipelining became the default.
