# The test of sabotaged relays can miss its attack

**Found by** a full CI run on an idle machine.

**How it showed.** `payments_continue_when_relays_drop_and_alter_shards` counted no sabotaged shard. Every payment was saved and settled. One of six parallel repeats also counted none.

**Wrong guess.** The harness makes the first relay of `rank_relays` Byzantine, but an aggregator omits itself and selects relays by reported bandwidth
and distance, so all of them might be honest. With the first two relays Byzantine, 8 of 48 runs on an overloaded machine still counted none.

**Cause.** Ten runs logged their relay groups. The two that counted no attack had formed no group at all, and every member had reported good links.
A run is shorter than one aggregator's turn, and the Byzantine processes ignored `max_direct_bytes`. So whenever one of them aggregated, it sent whole bundles.

**Fix.** They now read the same configuration as honest nodes. The first two relays of each ranking are Byzantine, which covers the rarer case
of the wrong guess. The test is unchanged, and then passed 24 of 24 runs, eight at a time on a busy machine.
