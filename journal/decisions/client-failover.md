# How a client leaves a silent node

**Problem.** A model that compared the code with its documentation found that commands stayed on a paused or vanished node for 16 s, although a sibling led after one.
The benchmark hid that with a client of its own. Its timeout was four times the latest latency, up to 16 s, so it too stayed for 18 s on a machine that had been slow before it vanished.

| Option | Result |
|---|---|
| A fixed timeout (the commands) | It must exceed the slowest legitimate call: 15 s, and 60 s for a check or an export. |
| An adaptive timeout (the benchmark) | It is longest just when the member is in trouble. Where it is too short, it repeats work under overload. |
| Send a slow call to a sibling too | Not built. Both copies reach the same leader, and a token cannot be created twice. |
| Probe `/livez` | Not built. The API's threads answer it while the protocol thread hangs, and it does not say whether a sibling is any better. |
| **Probe `/readyz?scope=node`, and leave only for a sibling that passes it first** | Chosen. It passes through the leader, needs no token or rate limit, and release 8 has it. |

The criterion is relative, so a slow client, a slow link or an overloaded leader delays both probes and repeats nothing. Any byte of a successful response counts as an answer,
so a busy client sends no probes, and a large page on a slow link continues. A page of events has a timeout for silence only, because its repeat would be just as large.

New calls follow the leader, which the client looks up every 5 s and after a failure. While all nodes fail, one call per 100 ms retries, and a success releases the rest.
A TCP keepalive after 2 s ends a long poll whose machine has rebooted.

**Measured** on one loaded machine, in alternating runs against the same nodes. The benchmark's old client is first.

| | Before | After |
|---|---|---|
| The slowest payment when a pair's leader pauses, ms | 2,037; 2,040; 3,040 | 1,163; 1,659; 2,436 |
| The same in a trio | 1,150; 3,044; 3,175 | 1,153; 1,658; 3,098 |
| A whole pair pauses for 4 s, and its leader again 60 ms later, each in a new network. The slowest payment that did not overlap the first pause, ms | 4,072; 3,665; 3,766 | 1,514; 1,579; 1,591 |
| The benchmark's CPU time for 600,000 payments, s | 8.6; 7.3; 8.4 | 7.9; 7.9; 8.0 |
| The same for 900,000, which saturates the ten cores | 8.8; 8.9; 9.3 | 9.3; 9.4; 9.3 |
| The p99 of that run, ms | 2,455; 1,815; 1,638 | 2,798; 1,110; 5,207 |

The pauses of the first two rows lasted 3 s and hit one network in turn. The times rise from run to run with both clients, probably because each pause lengthens the siblings' election timeout.

**Cost.** An idle long poll causes three probes per second, and each is a round among the member's nodes. A client in use reads each node's status every 5 s, which counts toward its rate limit.
A node that stalls for 0.8 s now gets a call repeated. `kupari tokens create` then reports that the token may exist, as it does after a change of leader.

**Tests.** `member/tests.rs` in `kupari-client`, and the scenario `review/commands_wait_on_silent_node`, also with `--vanish`.
