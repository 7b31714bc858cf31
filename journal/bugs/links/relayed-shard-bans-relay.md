# One member made the honest members ban each other

**Found by** a model that reviewed the protocol and tested it with a dishonest member.

**How it showed.** One of four members sent each of the others a bundle notice whose relay task had a shard of 8 MiB + 8 KiB. Each relay
forwarded the shard, and its recipients ignored the relay for a minute. Three messages caused six bans, and every payment stayed `pending`.

**Cause.** A notice may have 16 MiB and a shard 8 MiB. The relay forwarded a task unchecked, and the recipient blamed the sender of the message.

**Fix.** `leader/relay/tasks.rs` accepts only a task that an honest aggregator could have planned: the layout for that payload, no more shards
than one relay gets, and for each the layout's root, length and a valid proof. Anything else bans the aggregator. A compile-time assertion
keeps the largest valid shard within the size limit. Checking only the length would have missed a padded Merkle path.

Every other message that carries another member's data was read for the same mistake. None leads to a ban, but two were charged to the forwarder:

- Valid shards could make a relay queue 32 MiB at once, and a link closes at 20 MiB of unsent data. Forwarding now has a rate per recipient too.
- Batches that an aggregator passes on, or that an endorser finishes, used up the allowance for that member's own batches and certificates.
  They now have an allowance of their own.

**Cost.** A relay hashes its shards even if it is over its work limit. A task above 1 MiB is forwarded only for the aggregator that the relay has
selected; the recipients of any other fetch the bundle. A third of the members can cause 75 ms more verification per second.

**Tests.** `only_planned_shards_with_valid_proofs_are_forwarded`, `valid_tasks_cannot_fill_the_send_queue_of_a_link`,
`forwarded_batches_do_not_use_up_the_allowance_of_their_sender`, and `tests/scenarios/review/repro_relayed_shard_bans_honest_members.py`.
