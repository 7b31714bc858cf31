# Failover and return on real processes

## Load that lasts as long as the scenario

A fault schedule with fixed times cannot name the current leader, and on a busy machine the load ends before the fault
has had its effect, so the test passes without testing. Repeating short runs leaves gaps in which nothing is checked.
`run_scenario` generates ten minutes of load, lets the test react to statuses, and truncates the workload when the test
returns. The timing benchmark uses the same function.

The checker assumes that each member keeps a disk. Tests that lose every disk therefore use two runs, and then compare
all members' complete feeds with each other.

## Do the tests notice anything?

34 of the first 35 passed at once, which proved little. So guards were removed one at a time:

| Guard removed | Tests that failed |
|---|---|
| Endorsements wait for a sibling | paused leader |
| Payments wait for a payee that has not returned its ids | restored queue |
| The recovery skip uses sequence numbers | lone node with a hidden header |
| Recovery adopts reported locks | too few locks for a quorum; skip over a private certificate |
| A recovery election needs every node | old disk and lagging node |
| Ids are looked up in the history | one id sent to all nodes |

The one failure was the test's. A paused leader of a pair found the block with the takeover in its open ledger request,
and stepped down before it read the cheater's bundle. The test asserts that the node still acted as a leader, so it said
so. It now lets one block pass before the partition.

## Bug: a long catch-up lost references

Found by reading, while estimating an hour's absence. A batch that is applied without its remittance is reported without
id and reference 60 s after it was applied. That is the first batch of each payer after a return, and any batch once the
feed's memory is full. If the earlier receipts took longer than 60 s and a page ended just before it, the timeout had
already passed, although the payer was answering. A simulator scenario reproduced it.

| Start the timeout at | Verdict |
|---|---|
| The feed's last progress | A payer that withholds every remittance gets one batch a minute through, and its feed lags without bound. Rejected on paper. |
| The payer's last page, while the pages have not passed the batch | Chosen. A silent payer costs 60 s as before. |

## Where the time goes

The figures are in `docs/recovery.md`. All were taken with a load average of 130 to 450 on 32 cores.

- **Trio.** The first run paid after 4.8 s, at a median finality of 2.7 s. Later runs took 1.1 to 2.4 s, roughly the
  reconnection plus one or two median finalities. Dropping the failover skip would save one certificate, but
  `member-state-machine.md` shows why it is needed.
- **Feed.** A 4 s profile during the long catch-up: about 40% BLS, 15% `malloc` and `free`, 7% `memmove`, 6% an iterator
  fold that is probably `Feed::has_room` summing every queued receipt, and 3% JSON. 24,000 pairing checks alone take 43 s, so the 1-minute
  goal needs certificates verified in batches or on another thread. Neither was tried.

## Two false alarms

Two return runs showed a p99 of 51 s among payments that the report does not count as offline, which looked as if third
parties waited for the absent member. In the histories of two more runs, no third party waited more than 5 s. The report
counts a payment to an absent member as online if it was already late when the outage began.

One pair run reported 82 wrong balances, and no lost or repeated payment. It started seconds after another run on the same
network had aborted in mid-load, and the five printed balances were too low, as they would be if that run's payments were
saved between the baselines of payer and payee. Its history was not kept, so this is an inference. The run was discarded.

## Faster backfill

An hour gives the busiest payee about 2 million receipts, and each had a single Ed25519 check of 40 µs once receipts carried the
payer's signature. Pages now hold 96 receipts instead of 16, their signatures are one batch with one key, a page is cut after 16
unknown certificates, and `has_room` no longer sums the queue. These were measured only together, and on overloaded machines: 3.5
million payments took 235 s before (24 members) and 194 s after (40 members).

A profile at 300 members then showed no dominant cost. Shares of the returning leader, with the later encoding of the history:

| Part | Share | Decision |
|---|---|---|
| Pairings | 8%; about 27% at 200 members before they were batched | One random linear combination per page |
| Ed25519 | 16%, half of it decompressing R | Kept. A receipt with a bad signature would not verify offline, and could not prove fraud. |
| Reading the feed back for the client | 18%, mostly decoding entries that had left the 2 MiB cache | Kept, for memory |
| Appending to the history | 9% | |

Skipping certificates by following the hash chain does not work for a payee: it gets only the headers that pay it, so the chain has
gaps. Fetching all payers over the same time range would save nothing, because the verifier remembers an hour's certificates. The
expected "several times faster" therefore did not come; a second thread for verification could give at most a third.

Two bounds came from reading. 299 pages in the job queue come close to its 32 MiB, and it drops the largest, which is always the busiest
payer's; so at most 64 queries are active. And once histories were delta-encoded, the page limit, which counted stored bytes, let four
full batches expand beyond the 16 MiB of a message. A unit test reproduced that.

## Load across the loss of every disk

The benchmark's checker reports a rollback's documented losses as violations, and teaching it exceptions would weaken every other run.
`retrying_load.rs` is a second, small client that does what `docs/recovery.md` tells clients to do. It drains the failing member's own
payments first. A payer that is killed or isolated between its batch and its remittances, and then wiped, has a payment whose id nobody
knows; that is a documented outcome, but a different test.

With the skip's sequence numbers, lock adoption and the short retention removed together, 8 of the 9 tests concerned failed under this load.
The trio with too few locks passed, probably because the lock holders finished the header before the skip had split the locks.

## Bug: a refusal that a deposit could undo

A rolled-back member adopts its forgotten header without the ids. If its account is closed and released, that batch is unfunded, and
the member refused its whole queue as `account_closed`, including a retry of a payment in the batch. A later deposit then paid it. A
scripted scenario reproduced this; 3,000 random seeds do not. Holding the whole queue would leave a closed account's clients without
answers for good, so only payments whose payee and amount are in the batch are held.
