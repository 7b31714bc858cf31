# The owner key was useless without a working node key

**Found by** models that tested membership and ran an exchange from the manual alone.

**How it showed.** After a freeze, `leave` and `redeem` failed as unauthorized. A second stolen key could not be replaced from rebuilt machines, nor a lost one at all. An admitted firm
with a new key could not install a node again. An outsider's fraud proof against such a firm was called invalid.

**Cause.** The roster was only in the ledger's view, which needs a current node key, and in data directories. Each command had its own way to get it, or used the genesis file.

**Fix.** The ledger serves its signed roster without credentials, and every command takes it from there. An owner's command needs only that and the public serial number, so it works with the
genesis file and a name. `member join` and `member init` take any member's current key. `member leave --output` submits the node's checkpoint, which only the direct form did.
`rotate-keys` refuses an old key that is not the latest, and goes on without one after `--old-key-lost`.

Serving the roster only to owner keys and former node keys was rejected: with an offline owner key and a destroyed node key, the online machine has neither. Every receipt carries the roster anyway.

**Cost.** The names, opening deposits and bonds of admitted firms are now as public as the founders'. After `--old-key-lost`, the backups and failed ids that other members hold are unreadable,
because only the old key has their secret. The first test of that waited for good: the member banned every peer whose copy of its failed ids had the old tag. The first remedy for that
[was unsafe](unreadable-failed-ids.md).

**Tests.** In `membership/`: `second_stolen_key_cannot_be_replaced`, `frozen_member_cannot_leave_or_redeem`, `lost_node_key_cannot_be_replaced` and `outsider_cannot_prove_fraud_of_joined_member`.
Also `admitted_firm_with_new_key_cannot_reinstall`, `offline_signed_leave_omits_saved_payment` and `rotation_from_outdated_configuration_loses_ids`.
