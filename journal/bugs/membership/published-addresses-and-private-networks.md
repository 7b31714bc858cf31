# Published addresses broke private networks

**Found by** a model that ran an exchange from the manual alone.

**How it showed.** A firm whose nodes reach each other only at private addresses stopped once it had published its public ones. In a network on a VPN, firms that had moved had no link to each other.

**Cause.** The ledger's record replaced the member's own entry too. And no node dialed a published private address without a setting.

**Fix.** A node dials a sibling at its address book's entry, and at the published address after each failure or 300 ms of silence. Two loops are needed: one race over both addresses would wait 3 s for a firewall that drops packets, at each attempt.
The probe of a sibling's machine uses the address of its link. Without the setting, a node dials private addresses if most of seven founders in its address book have them, and likewise for loopback. A link-local one still needs the setting.

**Cost.** After a move, an outdated entry that drops packets delays a sibling's link by up to 300 ms. One that refuses connections makes a trio exclude a disconnected node at once.

**Tests.** `user/published_addresses_override_the_sibling_network`, `user/moves_in_a_private_network_break_the_quorum`, which no longer accepts a warning, and `sibling_is_reached_at_either_address_although_the_other_never_answers`.
