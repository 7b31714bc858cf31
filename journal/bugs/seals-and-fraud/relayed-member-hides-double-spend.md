# A member that accomplices kept current hid a double spend

**Found by** a model that tested seals with dishonest members. It remained from [an earlier fix](restarts-hide-double-spend.md). Another, which played a dishonest member, read that a flapping link makes the others keep headers without end.

**How it showed.** A member was cut off from the honest ones, got 20 certified batches from the payer, locked a 21st and stopped. The others applied a rival, and lost power. Nobody had its signature when the member returned.

**Cause.** Members kept only 17 headers of each payer after the end of a link, and each end started another 17 at no cost to the peer.

**Fix.** While a link is missing, members keep their share of every header. The share falls as 1 / t once that peer has been missing for 5 minutes, and as 1 / k after 64 ends of its link, so the total grows with a logarithm.
The clock is time and not a count of headers, which a payer could run down. Each peer has its own figures, so a dishonest one hides nothing that another's absence needs.

**What remains, and why.** After t minutes, about 53 / t honest members of a large committee keep a header, so the proof is missing with a probability of exp(-53 / t): 17% after 30 minutes.
The cut-off member can lock at any index, and return at any time. A proof then needs data that depends on the one certified header at that index, so certainty needs storage for every header.

| Option | Why not |
|---|---|
| Keep only digests, and prove that the lock is no ancestor of a later header | It is 11 times smaller, but still linear, and needs a new fraud proof and a query for paths. Not built. |
| Prove that a later header of the session has a smaller total than the lock | It misses a double spender that pays the same payee more, as in the scenario. |
| Refuse to lock while cut off | Nobody would then hold the second header, so the bond is kept all the same, and a quorum that needs the member stops. |

**Cost.** By calculation, at 300 members and 2,400 headers a second, a node's history grows by 13 MB in the first 5 minutes of a peer's absence, 90 MB in a day and about 150 MB in a month. A new leader starts those figures again.
With up to 16 members, each keeps 350 bytes for every batch of the others in those 5 minutes.

**Tests.** `seals/restarts_hide_double_spend --power-loss --relayed` and `peer_that_keeps_closing_its_link_adds_ever_fewer_headers_and_hides_none_from_another`.
`every_header_is_kept_for_a_member_that_is_cut_off_for_hours` is an expected failure.
