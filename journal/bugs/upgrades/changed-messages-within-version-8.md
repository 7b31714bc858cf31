# An upgraded node connected to the release before it, and misread it

**Found by** a model that tested the operator's tools, and one that reviewed the code.

**How it showed.** An upgraded member never caught up from members of 8f61887e, and could not follow that ledger. Its `/readyz` stayed 200 until its view was too old. Dropped messages were logged only at the debug level.

**Cause.** The acknowledgement frame, two peer messages and the ledger's update had changed, and seven new messages were always sent. The command that updates the golden files overwrote two of them, and the others had none.

**Fix.** The new forms have new tags, and are sent only once [version 9](../../decisions/format-version-9.md) is active. The update command only adds files. An undecodable message is counted, and logged as a warning once per sender in ten minutes. A node that cannot decode the ledger's answer fails its `payments` check.

**Cost.** A proxy that answers for the ledger with status 200 and another body makes `/readyz` fail, although the member still pays. `/readyz?scope=node` is not affected.

**Tests.** `review/upgraded_member_cannot_catch_up`, `operator/upgraded_node_cannot_follow_the_ledger`, `operators/mixed_releases`, `operators/rolling_upgrade`, `operators/node_is_ready_without_decoding_the_ledger`, `peers/undecodable_message_is_not_reported`.
