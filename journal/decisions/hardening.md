# Byzantine processes and bounded cost

Up to [the full-size runs](#all-attacks-at-full-size), process runs shared a 32-core machine with other work, at load averages of 70 to 380. They
show that the promises held and that every attack occurred. Their latencies say little.

## One corrupter for the simulator and for processes

The `Coalition` of the devnet plays members without a core, so it cannot aggregate or catch up. A hook in
the node would put a Byzantine path in production code. `kupari-byzantine` instead drives the real `Node`
on the real `Transport` with an in-memory disk, and passes its messages through the simulator's `Corrupter`.

Twins are two cores behind one transport. With two transports, peers answer only the newer link, so we
expected the older twin never to finish lock recovery, and did not build that.

| Members (Byzantine) | Payments/s | Attacks | Load average | Saved | p50 ms | p99 ms |
|---|---|---|---|---|---|---|
| 31 (10) | 1,000 | all | 95 | all | 164 | 910 |
| 31 (10), beside a 300-member run | 1,000 | all | 280 | all | 1,783 | 6,500 |
| 31 (0), one node each | 500 | none | 160 | all | 167 | 366 |
| 31 (10), one node each, at the same time | 500 | all | 160 | all | 260 | 1,575 |
| 40 (13), after both fixes below | 1,000 | four bad aggregators, 9 flooders | 330-380 | all | 173 | 2,730 |
| 100 (33), before both fixes below | 2,000 | all | 150 | all | 436 | 3,018 |
| 300 (99), before both fixes | 6,000 | four bad aggregators, 95 flooders | 210-290 | all | 6,026 | 13,039 |
| 300 (99), before the second fix | 6,000 | all | 70-280 | all | 7,873 | 14,434 |

No run had a violation. The 300-member runs got 8 to 9 cores, and have no run without attacks to compare with.

## A stalling aggregator lengthened its own timeout

Timeouts are four round times, and the round time is learned from the aggregator. One that delayed its
messages by up to 700 ms kept its payers for its whole turn, and left long timeouts to the next cheater.
Members now leave an aggregator that raises the round time above 400 ms and above three times the recent
minimum. Capping the timeout instead would make it fire under honest load. Simulator, 22 members, three
flooders, two seeds, 20 s of payments from 2 s before the first cheater's turn, in steps of 100 ms:

| First aggregators | Before: p50, p99 ms | After |
|---|---|---|
| honest | 100, 300 | 100, 300 |
| silent; censoring; withholding | 100, 500; 100, 300; 100, 600 | the same |
| stalling | 600, 3,000 | 100, 1,500 |
| stalling, silent | 900, 3,300 | 100, 1,600 |
| silent, stalling, censoring, withholding | 1,900, 4,300 | 100, 2,000 |

A cheater that stays just under 400 ms is not detected. Real overload can cause up to two early changes of
aggregator; that cost is not measured. The first measurement timed the simulated client's polling instead
of the payee's cut, and gave a p99 of 1,900 ms with honest aggregators.

## Every new aggregator bisected the same bad shares

The 300-member run logged 6,995 bans for invalid shares. A ban is local, so each aggregator finds every
cheater again, at one pairing check per step, before its first certificate. After a failed check, the shares
of members in recent certificates now go first. In the unit test with 100 members, that takes the checks after
the last share from more than 20 to 1. Cheaters that sign correctly until the turn changes defeat the hint.

## Evict the oldest instead of refusing the newest

Limits per link multiply by the number of cheaters, and a shared semaphore is held by whoever stalls.
`kupari-pool` counts only bytes that have arrived, and evicts the oldest holder. It bounds large inbound
frames, unsent answers, ledger uploads, ledger connections and API connections without a token.

Answers to catch-up requests have a share per peer and a spare rate that all may use. A share alone would
limit a returning member to 56 KB/s per peer; a global rate alone queues it behind 99 flooders.

Reading the decoders found what mutation could not: a list of `None` items decodes to 33 or more times its
size, so one 16 MiB message could allocate over 500 MiB. Such lists now end at the largest committee.

Still open: the bytes per second from one peer, and so the time spent decoding them; fair use of the
ledger's CPU; limits per API token. The cost of the new limits on the honest path is not measured.

## Fuzzing

All 17 fuzz tests passed with 300,000 cases per sample and seed 7. They found nothing.

## Bundles ahead of the cut

An endorser judged every such bundle again at each change of its cut, unpaced, and holds up to 32 MiB of them. Charging each repeat
to the aggregator would bound that, but an honest bundle that is slightly early would then wait a third of an interval. Instead, a
bundle waits at its first unreached batch, by a constant-time test, and is examined once, paced (`8afd27e`). The cost: a waiting
bundle gets no refusal for its other batches. The regression test requires that no batch is judged during 20 changes of the cut.

## All attacks at full size

300 members, 99 Byzantine, 6,000 payments/s for 40 s, on an idle 32-core VM, with a log line for each certificate. Each series had a
fresh VM, and the first and third alternated old and new. Rankings are random, so the runs differ in which cheaters get a turn.

| Series | Build | p99, ms | First window, ms | p50, ms |
|---|---|---|---|---|
| 1 | Before | 3,933, 4,085, 2,892 | 4,377, 2,736, 3,145 | 756-850 |
| 1 | Changes 1 to 5 | 1,891, 3,635, 2,764 | 2,320, 3,887, 2,928 | 649-704 |
| 2 | Changes 1 to 7 | 2,639, 2,988, 4,411 | 2,895, 3,148, 4,912 | 743-856 |
| 3 | Before (`1aec78a`) | 4,235, 5,803, 5,150 | 4,503, 6,149, 5,486 | 755-836 |
| 3 | All (`d63564a`) | 2,419, 1,362, 1,480 | 2,713, 1,188, 1,631 | 583-605 |

Three runs each do not resolve the gain of any single change. Only the whole set lies outside the old range.

| | Cause | Change |
|---|---|---|
| 1 | Flooders' bundles of certified batches cost each member up to 15 signatures a second | An unexpected one gets the heads instead. A flooder that adds a batch of its own still gets the paced signature |
| 2 | The search for invalid shares began only with a quorum | It runs while slower members sync, for one more pairing check per round at the aggregator. Cheaters that send late defeat this |
| 3 | Banned cheaters pay through the next aggregator. Its short rounds shrank the timeouts, and its signers spoiled the hint for shares and relays | Such a certificate sets no pace, and uses up no payer's extensions |
| 4 | A censor that accepts a passed-back batch won its payer back without limit: 10 times in 4 s in the simulator | That counts as one of the two pardons, and extensions end after two certificates without the batch |
| 5 | Serializing and sending answers to request floods led the profile of an aggregator, at 100 members | The spare rate is an eighth while it is busy. Series 1 withheld it entirely, which could starve an honest member that lags |
| 6 | A cheater shows a certificate to few members and submits its next batch. The others could not expand the honest bundle, and waited two rounds for a copy before they asked for the cut | They ask for the cut after 20 ms |
| 7 | Finishers submit an equivocator's split locks until it is slashed | A proven double spender is bundled apart |
| 8 | Twins split the locks with a skip, which is no evidence, and so spoiled a round of every aggregator | Members remember rivals. A round without a possible quorum ends at once |

**Wrong guesses.** We expected the floods to matter most, and then change 6. Series 2 was no better than series 1. Only then did we log
failed rounds: its runs had 11 to 14 spoiled rounds of a full bundle, several in a row and most in the first 15 s. That is why the first
window was slow: the cheaters are not yet slashed or known. With change 8 the runs had 2 to 8.

The single attacks in [docs/byzantine.md](../../docs/byzantine.md#measured-finality) ran in series 2, without change 8.

**Still open.**

- Cheaters that each show a rival to two honest members, and never to the aggregator, spoil one round each per turn. No attack of
  the tool does that on purpose.
- Rounds of 0.7 to 1 s still occur about twice per run. We did not find out why.
- `sabotage-relaying` caused about 600 fetches a second. That fits one group of 75 members with fewer than 8 honest relays of 16,
  which was not confirmed. Saboteurs endorse promptly, so they stay relays. More parity shards would help, and cost every uplink.
- The attacks have not run on many machines. The figures without attacks in the manual, from `203c26d`, include these changes.
