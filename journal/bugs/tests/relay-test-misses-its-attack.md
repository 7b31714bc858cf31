# The test of sabotaged relays can miss its attack (open)

**Found by** a full CI run on an idle machine.

**How it showed.** `payments_continue_when_relays_drop_and_alter_shards` counted no sabotaged shard. Every payment was saved and settled. One of six parallel repeats also counted none.

**Cause.** Not established. The harness makes the first relay of `rank_relays` Byzantine, but an aggregator omits itself and selects relays by reported bandwidth and distance, so all of them may be honest.

**Tried.** With the first two relays of the current and the planned ranking Byzantine, 8 of 48 runs on an overloaded machine still counted none. The test is unchanged.
