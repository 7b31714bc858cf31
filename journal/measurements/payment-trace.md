# Where a payment's time goes on many machines

## The question

On 100 two-core machines a payment takes about 470 / 1,200 ms (p50 / p99), and the simulator predicts 216 / 314 with pipelining. Which stages, on which machines,
make the difference? One machine cannot answer this, because it has no distance and its 750 nodes share 32 cores.
