# Review of caveats and defaults

Every warning, caveat and safety option in the manual, the journal, the help texts and the log messages was reread with one
question: can the default give a wrong result, a loss or a leak? A model that had written none of the code did this.

## A restored queue paid cancelled payments

A backup's queue holds payments that were cancelled or refused since, and lacks those that were accepted since. The first were
paid, and the second vanished without a sign. The repair of a member's only node is the same rollback.

| Option | Verdict |
|---|---|
| Hold the queue after every recovery | Rejected: a power failure with intact disks would stop every scheduled payment. |
| Refuse the restored payments | Rejected: each would need a new id, which is how a payment gets made twice. |
| Stop a damaged lone node until an operator consents | Rejected: the operator cannot get the lost frames back either, and the node would stop watching the ledger. |
| Answer a cancellation only after a header is certified | Rejected: a member without a quorum must be able to cancel. |
| Hold the queue if the chain is ahead of the disks | Not enough alone: a member that only queues and cancels never extends its chain. |
| **The same, with a skip after each queue change that no batch follows** | Chosen. It covers plain copies and empty disks. |
| **A marker file from `backup`, `restore` and a repair** | Chosen too, for changes that were made without a quorum. |

A held payment is released by a repeat of its request, which clients already had to send after a restore. The event
`member.rolled_back` tells them to. The simulator fails if a member that lost no write reports it.

The cost is one skip, at the pace of ordinary batches, when a payment is cancelled, fails, or is accepted but not payable yet. A
funded payment that arrives meanwhile waits for that skip. A load of funded payments causes none.

## Other defaults that changed

| Caveat | Harm | Now | Test |
|---|---|---|---|
| The ledger's transaction outcomes were not signed | Anyone on the link could make `deposit`, `settle` and `challenge` report success | Signed, and bound to the request | `ledger::link` |
| A command took any signed view as the latest | An old view hides a closing, so `settle` omits its locks | The command asks for the height with a nonce | The same |
| An API without TLS beyond loopback logged a warning | Tokens in clear text | Refused without `api.allow_plaintext` | `api_without_tls_refuses_*` |
| A command sent its token to any `http://` URL | The same, after a typing error | Refused without `--allow-plaintext` | `remote_http_url_requires_*` |
| The index and the directories followed the umask | Other users could read payment ids, unless the systemd unit was used | Mode 0700 | `data_directory_index_and_backup_are_private` |
| Result files followed the umask | Other users could read a payment run | Mode 0600 | `result_file_gives_each_row_its_status` |
| `devnet.json` had mode 0644 | Every token, if the directory existed before | Mode 0600 | `devnet_manifest_with_the_tokens_is_private` |
| An event reserved 256 bytes, and a search result 640 | One with the longest texts takes over 10 kB as JSON | A page ends at 1 KiB per unit of `limit`. Searches and receipts reserve their actual size | `page_of_the_longest_texts_*` |

The read budget is 256 MiB instead of 64, so that it admits as many readers as before. It is now a bound.

## Examined and left

| Caveat | Why it stays |
|---|---|
| A node acts on ledger views without a nonce | They are signed and of increasing height. A replay equals an outage, and the node stops endorsing after half the closing window. |
| Ledger errors and `/v1/accounts` are not signed | An error only makes a command say "not confirmed". Only the devnet and benchmarks read the accounts. |
| A settlement list may be replayed | It is signed and checked against the query, so it can only omit the newest statements. |
| The ledger's API has no authentication | It stands in for a public chain. No id or text reaches it, and a deposit's id is hashed. |
| A deposit's id is remembered for 1,024 deposits | The ledger's state must be bounded. The runbook said "never twice", and is corrected. |
| Tokens | Never in a URL or an argument. The configuration has hashes, and the log has paths without queries. |
| `/metrics` and `/readyz` need no token | They have counts and times, and no amount, id or text. |
| Log, history, archive, search index, statements, key files | Already mode 0600. Exported evidence is meant to be published. |
| A 2xx response does not mean paid | `status` says so, and the commands exit with 0 only for a saved or scheduled payment. |
| The default expiry of 24 hours; queuing an unfunded payment | Both end with an event. |
| A priority reserves nothing | A payment is delayed, and `shortfall_minor` shows it. |
| The history grows without archiving | A full disk stops the node, and loses nothing. |
| The benchmark worker's link is not encrypted | It listens on loopback by default, is authenticated, and carries no token. |

These are inherent in the fault model, and the manual states each:

| Limit | Page |
|---|---|
| A rollback forgets an id that was never saved, so a client that repeats a cancelled id gets it paid. A change that no header followed is undetectable in a plain copy | [recovery](../../docs/recovery.md#the-queue-after-a-rollback) |
| Locks can split after every disk is rolled back | [recovery](../../docs/recovery.md#lost-disks) |
| A node that is declared lost must not run. A pair's lone node has one disk | [replication](../../internals/replication.md) |
| The ledger is one trusted process, and closing has a timing assumption | [ledger](../../docs/ledger.md#windows) |
| Members see every payment's parties and amount. A receipt shows its neighbours | [operations](../../docs/limits.md#what-others-can-see) |
| The disk must honour syncs. A corrupt last frame looks like a torn write | [storage](../../docs/storage.md#repair) |

## Counterexample 4 could not fail reliably

Its three-node variant passed although recovery adopted no lock. After the partition healed, the three holders of the lock finished
the header themselves, in a race with the payer's skip. They now reach fewer than a quorum until the payment is saved, so only the payer
can finish it.

## Do the tests notice?

Each guard was removed in a copy of the tree, several per build.

| Guard removed | Result |
|---|---|
| Recovery adopts the member's own lock | Counterexample 4 fails, for a pair and for a trio |
| The sealer passes over an unconfirmed payment | The cancelled payment is `saved`, after a plain copy and after `restore` |
| The marker of a repair | The lone node reports no rollback |
| The skip after a queue change | The rollback tests time out before the fault, waiting for that header |
| A ledger answer must match the request | `deposit` reports success from another deposit's outcome |
| The size limit of a page | 379,307 bytes against a reservation of 40,960 |
| The three file modes, and both refusals of plain HTTP | The tests named above |
