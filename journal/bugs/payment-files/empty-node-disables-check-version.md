# An empty node's status made a run omit `check_version`

**Found by** a model that tested payment files, by reading.

**Symptom.** In format version 9, a run submitted without `check_version`, so an overlapping run could pay the same invoice.

**Cause.** The run takes the format version from a node's status, and an empty node reports 8. A first fix asked the node that had just answered a check. But a proxy passes the two calls to different nodes, and nginx serves the status from unready ones too.

**Fix.** An old version counts only from a node that is in sync. Otherwise the call is repeated.

**Cost.** Before version 9, a run whose only URL is a node that is catching up waits for that node.

**Test.** `files/empty_node_disables_check_version`.
