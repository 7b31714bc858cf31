# The test of a silent quorum fails with slow rounds

**Found by** a model that ran the tests on an overloaded machine: `status_names_a_silent_quorum_and_a_stale_ledger` failed once.

**Symptom.** It passed ten times for pairs and trios at a load of about 160 on 32 cores. With 60 ms added to each `epoll_wait`
(`strace -f -e inject=epoll_wait:delay_exit=60000`), the pair never reported `a quorum to certify the pending batch`. One run with 150 ms passed.

**Cause.** That reason is transient. It needs three attempts, which take 16 rounds, and ends when the paused members' links time out after 4 to 5 s.
With rounds above about 0.3 s, the status goes straight to `a quorum: 2 members are connected`, which is right too.

**Tried.** A test that accepts either reason passed one delayed run on the second reason. In another it saw neither for 60 s.
Reporting a stall after a fixed time was rejected, because it would make a slow but working network unready.

**Fix.** The process test now waits for the lasting reason, with its exact counts. The transient one is checked in the simulator, for one, two and three
nodes, where silent members keep their links. Under the same delay the process test passed in 3 of 3 runs with 60 ms, and in one with 100 ms. One with 150 ms
had shown each expected reason when it was stopped after 130 s. The 60 s without either reason did not recur in those ten networks, nor in four
more that were polled by a script, so its cause is unknown. The test now prints every change of the reason.

**Not reproduced.** `member_whose_link_cannot_carry_the_load_says_so_and_still_pays_and_receives` and `known/link_fails_after_relayed_takeover` had each failed once too.
Both passed ten times under the same load, and the first also once with the delay.
