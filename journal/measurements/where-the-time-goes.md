# Where the time goes at full size

**The questions for many machines.** What does the second copy before `saved` cost on real machines? Which costs dominate a two-core machine at 6,000 and at 100,000 payments/s?
Do the changes against overload hold finality under 2 s when a third of the members leave and return? One 32-core machine cannot answer them: 750 nodes saturate it, and it has no slow machines, tunnels or separate disks.
