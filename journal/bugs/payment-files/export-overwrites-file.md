# `kupari challenge --export` replaced any existing file

**Found by** a model that read the commands.

**How it showed.** A mistyped path destroyed that file, and an export from a node without evidence emptied an earlier export.

**Cause.** The command never looked at the destination.

**Fix.** It adds to an evidence file of the same network, so it can still be repeated as typed, and refuses any other file that is not empty.

**Cost.** None.

**Tests.** `export_replaces_no_other_file_and_keeps_earlier_proofs`.
