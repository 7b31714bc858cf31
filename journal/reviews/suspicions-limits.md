# Suspected stops and wrong answers that are limits

A model judged each against the promises, from the code and the runs named here. The manual states each limit.

| Suspicion | Verdict | Evidence |
|---|---|---|
| Two wrong clocks, also in turn, make a payment due early | A limit. The promise covers one wrong source, and a sample is its source's vote until the next. | `wall_clock.rs` takes a median of three. A peer's sample is renewed every minute, and one wrong peer does not move the peers' median. |
| With two sources that disagree, a payment neither becomes due nor expires | A limit, and the safe choice: either source alone could pay early. | `bounds_of_two_sources_contain_the_true_time` |
| A double spend goes unproved | A limit of the fault model. Only one header is ever certified, so no money is lost. | By reading; see [the audit](suspicions-feed.md). |
| Byzantine payers overload a thin link with free payments | A limit. They stay within their share of bundles, 3 MiB/s for 99, which is a quarter of the recommended 100 Mbit/s. Only a fee would end it. | By reading `BUNDLE_BYTE_LIMITS`. Not run. |
| Hidden rivals, stalls under 400 ms, late invalid shares and padded bundles | Limits of finality under attack. Each costs a bounded time per round or turn, and a payer whose rounds fail collects its own quorum. | By reading. No attack of `kupari-byzantine` hides a rival, so the delay is not measured. |
| An expected aggregator makes a relay send 64 MiB/s | A limit of finality under attack. Shards that wait are dropped within 10 s, control messages go first, and memory stays bounded. | By reading `MAX_WORK_BYTES`, which is 32 MiB, twice per second. Not run. |
| A network that lacks CPU time never becomes ready | A limit of scarce resources. | 20 members, as 50 nodes and a ledger, were ready in 6.5 s on one core of a busy machine, in one run. That does not refute it for 750 nodes, which have over 200 times the links. |
| A member whose nodes replicate over its overloaded link fails over repeatedly | A limit: to a follower, a leader whose heartbeats are lost is a dead one. No answer is wrong. The promise that an overloaded member pays holds for its link to the other members. | By reading. It was not measured again. |
| A leader that stalls for under 1 s is never replaced | True, and a limit. | One trio's leader of four was paused for 0.6 s of every 0.7 s, under 50 payments/s for 12 s. It kept leading, all 600 payments were saved, and the p99 was 1.2 s. |
| One quiet payer once waited 3.4 s | Neither reproduced nor explained. The published figure is a p99, which one payment does not break. | It needs 300 members on many machines. |
| Each commit reads the whole log if the sync sets the modification time | True by reading `check_contents`, and only slow. Taking the time after the sync instead would hide an overwrite during the sync. | On ext4, 0 of 50 syncs changed that time. |
