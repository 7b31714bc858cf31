# `kupari payments | head` exits with 1 (not a bug)

**Found by** a model that tested the clients.

**How it showed.** The command reported a broken pipe.

**Cause.** The list is the command's only job, and is incomplete. Commands that change something finish without a reader.

**Fix.** None. A change to exit with 0 was undone, because the released behaviour is deliberate and tested.

**Cost.** None.

**Tests.** `command_finishes_without_a_reader_and_reports_lost_output`.
