# Ending an abstention on absent payers

## The problem

A restored member abstains on a payer until that payer's head names a later block. An offline member names none, and neither does an idle light account.
Those abstentions accumulated: after more than n - q restores, at any distance in time, the payer could not pay and no handover could start.
With thousands of light accounts, every restore counted. The simulator exempted such accounts from its progress check.

## Options

| Option | Verdict |
|---|---|
| End the abstention after a timeout, or after a quorum has shown its locks | Unsafe. A Byzantine aggregator can complete a forgotten share later, and nobody has promised to refuse. |
| Let headers expire with the block that they name | It needs a second report to the ledger, and strands an honest header that was signed before its payer went offline. Not built. |
| Seal each absent account | 16 light seals start per block, so 20,000 accounts take 1,250 blocks. Each would also lose its session. Not built. |
| **Request a handover that keeps the committee** | Chosen. Its reports are the missing promise, for all accounts at once, and the rule that it ends an abstention was modelled and built already. |

The model lets a handover start at any time, so a request adds no state to it. `successive_rollbacks_are_safe_with_a_handover_between_them` adds the new case:
two of four members are rolled back around a hidden certificate, and only handovers end their abstentions.

## What it costs

- A restore with an absent payer takes about eight blocks until the member is ready, instead of two. A restore among running members starts no handover.
- Each handover adds a committee to the roster that receipts carry, about 45 bytes with 300 members. An account may request three in a row and then one per closing window.
  99 Byzantine members can thus add about 13 KB at once, and 4.5 KB per window. The requests are signed, so the others can evict them.
- A request does not count as a stalled change of the committee, which would let one owner dissolve the network.

More than n - q members that abstain at the same time still block such a payer. They and f Byzantine members may be a quorum with a hidden certificate, so no rule can help.

## What the tests found

- **A member that had missed a handover could not catch up without the ledger.** It takes a peer's view only together with the accepted heads, and refused those with retired certificates.
  Two old tests failed once their restore started a handover. A retired certificate is of the accepted chain until it expires, so it now counts for the accepted head itself.
- **Scripted Byzantine members requested handovers,** because their nodes take the script's headers for a rollback. The simulator drops those requests.
- `consecutive_disk_losses_do_not_certify_two_headers` completed a certificate from shares that a handover now retires. It keeps one member from the ledger, so that none starts.
