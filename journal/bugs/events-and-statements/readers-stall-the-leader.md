# Dozens of readers of the feed stalled payments, and deposed the leader

**Found by** a model that tested the limits. It was a known issue without a test.

**Symptom.** While 48 clients read payments with 1.5 kB of equal texts, another payment of the member took seconds, and a sibling could take over.

**Causes.**

- Both the test for a backlog and the scan for a page's running totals counted stored bytes. Similar payments take 9 bytes each, so one scan decoded up to 30,000 of them on the protocol thread.
- A reader removed the totals that it found in the cache, so each other reader of that position scanned again.
- One step built a page for every long poll, and the API's threads then encoded all of those before any other request.

**Fix.** Once a step has read 4,096 payments, a scan pauses and no further page begins. Those readers take turns in the next steps. Used totals stay cached while there is room.
A page of over 256 kB is encoded on one of two further threads.

**Measured** with four trios on ten cores and 40,000 such payments, in alternating runs. Each figure is the slowest of a sequence of single payments in 6 s, in ms.

| Readers | Before | After |
|---|---|---|
| 48 read the backlog in pages of 1,000 | 1,070; 1,795; 1,375 | 127; 194; 165 |
| The same through a follower | 3,426 | 256 |
| The same in pages of 100 | 647 | 42 |
| 48 follow the end in pages of 1,000 | 430 | 266 |
| 24 follow the end in pages of 10,000 | 1,774; 2,042; 2,041, each with a change of leader | 431; 683; 702 |
| The same through a follower | 1,816, with a change of leader | 1,213 |

The readers got as many bytes per second as before, or up to 2.9 times as many, except in the last row: 106 instead of 126 MB/s.

**What remains.** One page of 10 MB still takes a step of tens of milliseconds, and a payment needs several steps. A follower gets its pages over the link that also carries the log.

**Tests.** `one_step_builds_one_large_page_however_many_readers_wait` and `scan_of_totals_takes_several_steps_and_serves_every_reader_of_its_position`.
