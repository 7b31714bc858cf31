# Members merge the ledger's cut

## Problem

Members read only amounts from the ledger, never heads. A Byzantine payer can split the honest locks with a skip, so that its
payment is certified only with its own share, and show that certificate to the ledger alone. If the payee then closes, the ledger
releases an inflow that no member knows. Every member finds the closed account insolvent by that amount and refuses its certified
payments for good: a saved payment never settled, and a restarted member never finished recovery.

## Options

| Option | Result |
|---|---|
| Send every node each changed head with the block | Not built. A checkpoint has 275 to 532 KB, so 750 nodes would fetch 200 to 400 MB at one instant, nearly all of which they have. Five nodes behind 15 Mbit/s would fill their link for over a second (arithmetic) |
| Fetch the heads apart from the view | Not built. The heads may belong to a later block, with deposits that the view lacks |
| The leader asks only if an accepted index is above its own, and gets the heads with their view | Chosen. A member that keeps up fetches nothing |

The ledger's signature stands for the certificates, so the merge costs no pairing.

Most blocks change no account. Sending and logging only their height, time and digest cut such a block from 41 KB to 114 bytes on the
link and 49 bytes in the log, at 300 members.

## A wrong guess

We expected the merge to fix a second fault too: a member that had missed a release applied a batch that made its whole checkpoint
invalid. It does not. The inflow that funds that batch is not on the ledger yet, so there is nothing to merge, and a fresh view that
says "closing" can still precede the release. The member now applies a payment of a closing payer only if its view shows it reserved,
and treats every payer so while its view is older than half the closing window.

The simulator already showed certificates to the ledger alone, and missed all this. Its hidden batches were locked by enough honest
members to be certified again in public. It now splits the locks first, and requires every member to end with every accepted head.
Without the merge, 3 of the first 16 seeds then fail; with it, 979 of 979 passed.
