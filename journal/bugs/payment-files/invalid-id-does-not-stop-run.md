# A row with an invalid id did not stop its run

**Found by** a model that tested the fixes of payment files.

**How it showed.** One row had an id with a dot segment. The node rejected it, but the other rows were paid.

**Cause.** The file's validation knew only the ids `.` and `..`, whereas the node had [a wider rule](../payment-queue/cancellation-misses-its-id.md).

**Fix.** Both call `is_path_safe`.

**Cost.** None.

**Tests.** The scenario `known/invalid_id_does_not_stop_run`.
