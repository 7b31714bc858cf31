# Requests that read a damaged entry stopped the node

**Found by** a model that tested the storage fixes.

**How it showed.** A client that retried the import of a receipt, or an id in another Unicode form, kept a one-node member down.

**Cause.** These reads, and those for late details, treated a damaged entry as a storage fault.

**Fix.** Only the request or page fails. A bulk submission and a page of details do these reads before their first change, so neither is half applied.

**Cost.** An id that may have another spelling is resolved twice.

**Tests.** The scenario `known/damaged_entry_stops_node`, also with `--spelling`.
