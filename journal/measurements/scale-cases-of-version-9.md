# The scale cases of version 9

**Questions.** With two or three nodes per firm, and the formats of version 9:

1. Does one node settle an hour of peak load alone, while 20 firms are offline?
2. Do 300 members stay under 2 s at 6,000 payments/s, and is at most one of two conflicting payments saved across a partition under that load?
3. Does every balance settle exactly across an upgrade from 0.8.0 under that load?
4. Do the new formats survive real power loss?

The first three need about 20 idle cores for over an hour, which the development machine does not have while it builds and tests. One borrowed 32-core machine is the smallest that answers them.
The fourth needs machines that drop unsynced writes, and a few small ones suffice.

One machine did not suffice: the borrowed one has 32 GB of disk and 64 GB of memory, and the first five minutes of the hour showed that it needs about 100 GB. So the runs use 25 machines.
