# Transport and runtime

## The problem

300 leaders need a full mesh: 44,850 TLS connections. On one machine all of them open at once, among
750 processes with 50 MB each. Any member's leader can change at any time, a deposed one may not
know it yet, and a third of the members may flood or stall their links. A sibling heartbeat that
waits behind that traffic starts an election, and each election opens 299 more connections.

Only the chosen design was built. The alternatives below were rejected on paper, and have no
measurements of their own.

## Decisions

**A plaintext hello before TLS.** A new leader does not know who leads the other members, so it
dials all 747 nodes, and 448 of them refuse. A refusal inside TLS would cost both ends a handshake
(0.3 ms each). The hello makes it one TCP exchange, at the price of one more round trip for the real
link and of revealing who leads. The dialer repeats the hello inside TLS, which authenticates the
replica indexes. Carrying the hello in ALPN would save the round trip, but each refused dial would
generate a key share.

**All of a member's nodes are dialed in parallel.** Trying them in turn needs a timeout per paused
node, and no value suits both a loaded machine and a failover goal of one second.

**A refusal means a long backoff.** A node that is down or not leading dials us when it starts to
lead. So the later of two leaders opens the link, and retries (every 4 to 8 s) only cover races and
healed firewalls.

**Two links per member, and the newest sends.** The first sketch kept one link and a tie-break for
simultaneous dials. Every variant had a race in which the two ends chose differently and closed both
links, or in which a half-open link beat a live one. It also let a stale leader evict the real one,
which then had to notice and redial. Keeping the two newest needs no agreement, and when a stale
leader steps down the older link takes over without a handshake. A cheap refusal (`AlreadyDialing`)
keeps duplicates rare: in a mesh of 300, leaders held 319 to 322 descriptors. Sibling links have one
connection, dialed by the lower replica, so that no frame of an earlier process can arrive after the
link event of a later one.

**Sibling links run inside the core's future.** tokio's run queue is first in, first out, so a
sibling's task would wait behind hundreds of handshakes. The future passed to `block_on` is polled
after at most 61 tasks. Three starts of 750 nodes ran at load averages of 135 to 185 on 32 cores; in
the two whose logs were counted, 2 and 0 of the 300 members changed leader outside injected faults.

**A receive window per link, not a shared bounded queue.** A shared queue lets flooders fill it.
With 8 frames per link, an honest frame waits behind at most 8 of every other link. A shared budget
for large frames would cap memory better, but slow senders could hold it and block honest bundles.
So the bound is per link, and its worst case (72 MiB per misbehaving member) is far above the memory
goal. That was the main open weakness; [hardening.md](hardening.md) closes it with eviction.

**Kernel keepalive, not heartbeats.** One heartbeat per link and second would be 90,000 frames/s on
one machine, about two cores at the cost below. With `TCP_USER_TIMEOUT` set, Linux closes an idle
connection as soon as that time has passed with one probe unanswered, so the timeout must leave room
for several probes. But a long timeout lets retransmission back off, which delays traffic after a
partition heals. 10 s idle, a probe every 2 s and a 16 s timeout is the compromise. It is not yet
tested on a lossy network. Pings later replaced it: see [send-scheduler.md](send-scheduler.md).

**A fault replaces the core and all of its channels.** The log's completion channel, the transport
and the ledger follower belong to one `Driver`. Nothing needs a generation number, because nothing
survives except the listening socket and the queue of client calls.

## Measurements

32-core AMD EPYC, shared with other jobs (load average 135 to 220), so every time is pessimistic.

`cargo run --release -p kupari-node --example transport_benchmark`: a hub broadcasts to 299 links
and gets an 81-byte reply on each. CPU is user plus system time per link, including the loopback
receive path. Three runs; the first was cut off by a 20 s limit before its last row.

| Operation | Hub, µs | Spoke, µs | Resident KiB per link end |
|---|---|---|---|
| Handshake | 281, 401, 320 | 262, 306, 300 | |
| 100 bytes and a reply | 23, 23, 30 | 24, 23, 28 | 14.9 |
| 10,000 bytes and a reply | 24, 26, 33 | 29, 30, 36 | 21 |
| 100,000 bytes and a reply | 74, 78 | 84, 82 | 27 |

So a small frame costs about 12 µs at each end, an aggregator pays 7 to 10 ms to broadcast a 10 kB
bundle and read the endorsements, and a leader's 299 links take 4 to 8 MB.

`kupari devnet up --members 300` (750 nodes) was ready in 10.5, 12.3 and 11.5 s. Idle, all nodes
together used 1.6 cores. Under `kupari bench --rate 6000 --duration 10s` the largest node had 31 MB.
A profile of 100 nodes in that run put 14% of CPU in all system calls together (0.8% in `recvfrom`),
and at least 26% in curve25519-dalek, which verifies headers. The transport is not what limits that run.

## Wrong guesses

- `tokio::io::BufReader` with capacity 0 was meant to disable buffering on peer links. It panics;
  capacity 1 does the job. The panic ended a spawned task silently, and a test without a timeout
  hung on it.
- The write-fault test first lowered `RLIMIT_FSIZE` and then read the balance from the faulted node
  itself. The node was right to refuse.
- Tests that let both leaders dial can get one link or two. They now fix the direction wherever they
  count link events.
