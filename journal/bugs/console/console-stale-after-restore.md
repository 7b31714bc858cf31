# The console did not notice a restore

**Found by** a model that tested the clients.

**How it showed.** A payment that a restore had dropped stayed "queued" on the result page. An older page of a list kept failing with 410.

**Cause.** The poll of a payment discarded every error, and a list repeated its cursor after every error.

**Fix.** A payment that gets `not_found` is shown as "lost", on the result page and in the dialog. After other errors its status is marked as possibly out of date. A list returns to its first page after `unknown_cursor`.

**Cost.** None.

**Tests.** `known/console_shows_forgotten_payment_queued` and `known/console_repeats_lost_cursor`.
