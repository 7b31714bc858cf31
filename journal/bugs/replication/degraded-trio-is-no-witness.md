# A trio with one node down and one restarted was no witness

**Found by** two models that tested failover and the operator's procedures.

**Symptom.** A trio ran on two nodes, and one of them restarted. The trio paid, but answered no pair's claim. With four members, two such
trios kept every pair from failing over. A pair that ran on one node during the upgrade from 0.1.0 was no witness either.

**Cause.** A restarted node may have an old table, so it answered only after merging every sibling's, including the dead one's. A sole writer was
exempt only if its table already said so, and 0.1.0 has no table.

**Fix.** The exclusion that replication agrees on now covers the table. The two nodes complete no request with the excluded one, and merge each
other's tables when they agree. So either has all that the other ever confirmed, and a restarted node needs only its partner's table. A pair's node counts
as the sole writer as soon as a record, such as the ledger's, names it and its log.

**Cost.** One exchange of tables for each exclusion. At first, a node that lost its disk between the agreement and that exchange took a request with it that only it and the dead node had.
Making the agreement wait for the exchange would make the member's own log depend on its duties as a witness. Instead, a table now says whether it includes the partner's, and only such a table refills the partner alone.
Otherwise the member is no witness until the excluded node returns. Each agreement has its own nonce, so that a delayed table from before it does not count.

**Tests.** `partner_refills_a_wiped_node_with_what_it_confirmed_with_the_excluded_node`, `excluded_node_completes_no_request`,
`sole_writer_without_a_stored_table_gives_partial_replies`, and the scenarios `restarted_witness`, `degraded_trio_stops_witnessing` and `upgrade_with_pair_on_one_node`.

`witness_keeps_a_record_if_a_disk_is_lost_right_after_an_exclusion` has the disk loss before the exchange.
