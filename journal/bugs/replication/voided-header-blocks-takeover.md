# A voided header blocked a pair's takeover

**Found by** a model that read the code as a dishonest member. Another model reproduced it in the simulator.

**How it showed.** A pair lost its disks with a window of uncertified headers, recovered, and later lost one node. A witness showed the other node the last forgotten header. That node then waited for its dead sibling, and the firm paid nothing.

**Cause.** A node took any own header above its highest index as proof that its log was incomplete. A forgotten header can be a window ahead of the chain that the recovery continues.

**Fix.** A header counts only if it starts at or after the end of the node's certified chain. The skip of the recovery has passed every forgotten payment, and a header that starts earlier cannot follow the certified head.

**Cost.** None.

**Test.** `forgotten_header_that_a_recovery_has_voided_blocks_no_takeover`, which failed before.
