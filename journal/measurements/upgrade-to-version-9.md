# Upgrading 300 members to format version 9

**Question.** Do 300 members of 0.8.0 carry 6,000 payments/s while every node, the mirror and the ledger are upgraded and version 9 is activated, and does every balance then settle exactly?
The scenario `operators/rolling_upgrade` has four members, and the development machine had no idle cores, so one borrowed 32-core machine ran all 750 nodes.
