# Two commands were unsafe while the ledger ran the previous release

**Found by** a model that tested key replacements during an upgrade.

**How it showed.** `rotate-keys` took a replaced key for the latest one, and a later disk loss lost a payment's id. `ledger redeem` said "Pay out once" at each repeat of an id that was not in NFC.

**Cause.** That ledger refuses its roster to an outdated key, and the command silently used its own. It also stores the normal form of a redemption's id, while the command looked for the id as written.

**Fix.** `rotate-keys` reads the roster with `--old-key-file`, and otherwise asks the nodes for a later key. `ledger redeem` looks for the normal form.

**Cost.** With a frozen key and that ledger, `rotate-keys` waits up to 5 s for the nodes. If no queried node runs this release, an outdated key gets only a warning: a refusal would block the replacement of a frozen key.

**Tests.** In `keys/`: `rotation_on_old_ledger_drops_a_secret` and `redemption_repeat_on_old_ledger_is_paid_again`.
