# A devnet applies the ledger's access rules to Kupari's own programs

**Problem.** A devnet's ledger answered every read. So tests passed although owners' commands, an empty node's start and a restore failed in real networks, where a frozen or unknown key is refused.

| Option | Result |
|---|---|
| Refuse every request without credentials | The manual of 0.8.0 says that a devnet's `/v1/accounts` can be read without any, so such scripts would break. So would the `kupari devnet` commands of 0.8.0, and its nodes on other hosts, during an upgrade. |
| A setting of the ledger that only new devnets have | It breaks the same scripts on new devnets, and upgraded ones keep hiding bugs. |
| Every client of this release asks for the real rules with a header | Chosen. No node or command can depend on the open reads, on a new devnet or an upgraded one. |

The devnet's own tools read with the ledger's key. Former members lose their links and blocks, and a ledger on another host is reached with TLS, as in a real network. No test had to change.

**What still differs.**

- The load directory of a devnet over several hosts has no key by design, and a script of `kupari-byzantine` may have only a stolen one. Both read without credentials.
- Wallets open funded, which the released contract fixes, and light accounts can be opened, which keeps their rules tested.
- The first settlement does not wait for the members' clocks. Removing that exception failed five tests that run a ledger without nodes. `ledger/ledger_clock_dates_statements` covers the real rule.
- `kupari devnet add-member`, `remove-member` and `rotate-keys` send the same transactions as the operator's commands, but do not run those. `user/runbook_fails_in_a_changed_network` does.

**Test.** `devnet_requires_credentials_of_this_release_and_stays_open_to_other_clients`.
