# A returning node named a new member "ledger"

**Found by** a model that checked a record of clients' requests.

**How it showed.** A node with an empty disk and no ledger forwarded calls, and returned an admitted firm's payments with the payer `ledger`. A client that books by running totals booked them twice.

**Cause.** The leader answers with account numbers, which the follower translated with its own, older list. That list returned `ledger` for every unknown number.

**Fix.** Siblings send each other the signed roster when they connect and when it changes, so it precedes any response that needs it. That message needs format version 9. In any version, a response that needed an unknown name becomes a 503.
The other direction had the same mistake: a lagging node called an admitted payee unknown. One function now looks up every name, and answers 503 on such a node.

**Cost.** One message per sibling and change of the roster. A misspelled payee gets 503 instead of 4xx from a node that is catching up.

**What failed.** The first rule for version 8 forwarded calls once a node had any ledger block. A second model paused a follower during an admission, and got the name `(unknown)`.

**Tests.** The scenario `record/returning_node_calls_new_member_ledger`.
