# `kupari payments | head` failed

**Found by** a model that tested the clients.

**How it showed.** The command exited with 1 and "Broken pipe".

**Cause.** It wrote to the standard output directly, not through the macros that ignore a closed pipe.

**Fix.** It uses them, and fetches no further page after a failed write.

**Cost.** None.

**Tests.** The scenario `known/search_fails_on_closed_output`.
