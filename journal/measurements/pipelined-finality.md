# Finality of the pipelined data plane on many machines

## The question

In the simulator, bundles on a timer with a window of 16 headers take 300 members from 361 / 505 ms (p50 / p99) to 217 / 309 ms. The simulator has no TCP, no TLS and no
real disks, and one machine cannot run 750 nodes at a 100 ms interval. Does the gain hold on 100 two-core machines with 80 ms round trips, against 70bcbd7 on the same
machines? And what does the worst 10-second window cost when three machines vanish, when one site is far and thin, and in bursts?
