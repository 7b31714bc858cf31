# Membership commands misled their operator

**Found by** a model that ran an exchange from the manual alone.

| How it showed | Fix |
|---|---|
| `member status` failed with a frozen or destroyed node key. | It prints what the public roster has. |
| `settle --config` failed as unauthorized with a frozen key. | The error names `rotate-keys`, which needs only the owner key. The ledger must refuse a thief's transactions. |
| `member sign` signed with any key file, and showed an application only as a digest. | The request file has the owner's public key and the applications, if its writer can read them. |
| A node with a replaced key advised declaring its siblings lost, and `config check` said nothing. | Both name the frozen key. |
| During an outage of the ledger, nothing said when payments stop. | The warning has the time left. |
| `rotate-keys` skipped its check for absent nodes if the configuration had the new key already, or with `--genesis`. | The check needs no key. Without any address, the command says so. |
| The manual advised destroying the node key after leaving, also if it was the owner key. | The manual and `member leave` say otherwise. |
| `config check` warned of `/var/lib`, in which systemd creates the directory. | It does not. |

**Test.** `user/runbook_fails_in_a_changed_network` follows the runbook after an admission, a move, a new key and a departure, and covers the first two rows and the wrong key file.
