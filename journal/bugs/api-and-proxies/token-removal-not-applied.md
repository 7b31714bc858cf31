# A removed token stayed valid

Found by models that tested the clients, the operator's tools and the environment.

**How it showed.** The token kept paying if the new file had the old modification time, if the file had an invalid setting elsewhere, or if two
`kupari token` commands ran at once. The command exited with 0.

**Cause.** The node reloaded only after a change of the modification time, and only a file that was valid as a whole. The command read, edited and
replaced the file without a lock.

**Fix.** The node reads only `api.tokens`, with the command's parser, whenever its copy is a second old. The command locks the file.
A file that is not TOML at all keeps the previous tokens, and the command fails on it. The first version took an empty file, as during a
rewrite in place, for one without tokens (`known/rewritten_config_rejects_tokens`).

**Cost.** One read of the file per second while requests arrive.

**Tests.** `outside/token_removal_with_same_mtime`, `known/revoked_token_stays_valid`.

Its scenario is `known/revocation_without_effect`.
