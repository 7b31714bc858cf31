# A former member could not recover its saved ids

**Found by** a model that tested the manual's procedures on a network that was founded without the devnet.

**How it showed.** A firm left, got its bond back, lost its disk and restored a backup. The ids since that backup never returned, although its payee and its successors ran. After a reconciliation their lookups got 404.
A firm that was evicted while it was down got the payments of that time only as a sum. So did a member that was down while its payer left.

**Cause.** The [fix for evicted firms that read every account](evicted-firm-reads-every-account.md) put former members on every node's deny list, so no query for receipts passed in either direction.

**Fix.** Nodes accept a former member's links again, and filter the messages: only the three queries for a member's own receipts pass, and their answers. It gets no broadcast, carries no forwarded message, and is not dialed.
Neither core counts the link as connected, so nothing else waits for an answer that the filter would drop. A page to a former member ends at the last payment to it, because its end would otherwise reveal the payer's count of payments.

The first version left two cases. A former pair did not ask for the copies of its queue, so its lookups of unknown ids got 503. And a payer that had replaced its node key after the firm's last block
stayed unreachable, so nodes now send the public roster on each such link. Other members forward the queries to one that has moved.

**Cost.** A former member can again make each node read its history, within the allowance that every peer has.

**Tests.** `operator/former_member_never_recovers_saved_ids`, also with `--withdrawal`, `--evicted` and `--former-payer`. All four failed without the fix, and `operator/former_pair_lacks_records_after_a_disk_loss` with its first version. `membership/evicted_firm_reads_every_account --running` now also checks that no other message arrives.
