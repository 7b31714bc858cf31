# Only root or the owner of `addresses.json` could repeat `genesis assemble`

**Found by** a model that read the code.

**How it showed.** The command failed with "Operation not permitted".

**Cause.** `rewrite_file` required `fchown` to succeed.

**Fix.** For a file that everyone may read, it keeps the group and the owner only as far as it may. For any other file it still fails, because a service could lose its access.

**Cost.** None.

**Tests.** The scenario `known/assemble_fails_for_other_user`.
