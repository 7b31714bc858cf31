# What the design takes from earlier work, and what it rejects

Sources: the abstracts of "The Consensus Number of a Cryptocurrency" (Guerraoui et al., arXiv 1906.05574) and of
Astro (Collins et al., arXiv 2004.13184), and research notes on FastPay, Sui Lutris, Stingray, Bluestreak, Handel,
Kauri, Arbitrum BoLD, Plasma and Brick. Statements about Bracha's protocol are textbook knowledge, not re-read.
[ledger.md](ledger.md) covers fraud-proof systems in more detail.

## Broadcast

**Taken: no consensus.** Asset transfer with one owner per account has consensus number 1, so ordering each
payer's payments is enough. The same paper shows that an account with k owners has consensus number k. That is
exactly a firm with two or three nodes, and it is why there is consensus *inside* a member and none between them.

**Taken: signed consistent broadcast**, as in FastPay: the sender collects a quorum of signatures, and the
certificate convinces anybody, including the ledger.

**Rejected: Bracha's reliable broadcast.** It gives totality (if one honest member delivers, all do) with two
all-to-all rounds: 180,000 messages per instance at 300 members, and nothing transferable at the end. We need
totality only eventually. We get it from three cheap things: endorsers keep the whole batch and finish it
themselves, gossip of head indexes, and the cut merge.

**Rejected: one certificate per payment.** FastPay at 300 members was measured at about 4 payments/s on 8 cores,
because every member checks 200 signatures per payment.

**Rejected: one certificate per payer's batch.** 300 payers at 5 batches/s are 1,500 pairing checks a second for
every member, more than 2 cores each. Bundles make it about 6.

**Rejected: a DAG or other total order.** Bluestreak at 300 members on one machine had a p99 of 9 to 10 s,
whatever the load: its cost is rounds times members squared.

**Rejected for now: aggregation trees** (Handel, Kauri). They save the aggregator's bandwidth and cost a round
trip per level. They matter only on thin links.

**Rejected: dependency lists.** The consensus-number paper attaches to each transfer the incoming transfers that
fund it. Cumulative totals replace them: a member that cannot see the funds asks for a cut, whose size does not
depend on history.

## Settlement

**Taken from optimistic rollups:** anybody may post, a window before funds move, bonds, and one honest party
being enough. **Rejected:** the interactive dispute, with its growing bonds and timers. A checkpoint carries
certificates, so the ledger checks it at once, and a fraud proof is two signed headers.

## Budget per member

At 300 members, 6,000 payments/s, 6.7 bundles/s and about 170 batches per bundle. These are estimates made before
the code, from measured unit costs (Ed25519 in a batch 14-25 us, BLS signature 0.2 ms, certificate 1.8 ms).

| Resource | Per bundle | Per second | All members |
|---|---|---|---|
| Payer signatures | 170 x 20 us = 3.4 ms | 23 ms | 6.8 cores |
| Endorsement and certificate | 2.0 ms | 13 ms | 4.0 cores |
| Totals hashes, 2.4 KB each | 0.3 ms | 2 ms | 0.6 cores |
| Bytes received, and logged by each node | 170 x 235 B + 900 x 6 B = 45 KB | 300 KB | 225 MB/s to disk |
| Syncs per node | 2 | 13 | 10,000/s, about 4 cores |
| Aggregator's uplink, during its turn | 13.5 MB | 720 Mbit/s | |

Two things follow. Cost scales with bundles and batches, hardly with payments, so the knob is the bundle rate. And
accepting a payment must not cost a sync of its own: 6,000/s on 2.5 nodes would be 15,000 more a second.
