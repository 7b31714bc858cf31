# Repeating `genesis assemble` made the node's files unreadable

**Found by** a model that tested the operator's tools.

**How it showed.** Root repeated the command for an address change, with a umask of 077. The service's user could then read neither `genesis.json` nor `addresses.json`.

**Cause.** Both files were replaced by new ones, with the caller's owner and umask.

**Fix.** An existing `genesis.json` is only compared. `addresses.json` keeps its owner and mode, by the function that `kupari token` uses. A caller that may not
keep the owner gets an error.

**Test.** `known/reassembled_genesis_unreadable`.
