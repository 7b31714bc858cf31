# Abandoned requests made a member refuse every payment

**Found by** a model that tested the API under stress.

**How it showed.** After one token had timed out on 27 bulk requests, or closed long polls at once for 30 s, every token's payments got 429 for 35 to
46 s.

**Cause.** The leader ended only the long polls that were past the gate. Other abandoned calls counted toward its limits until their `wait` passed.

**Fix.** The leader drops every abandoned call, at the gate too, unless releasing it has an effect (a cancellation's backup, a settlement). A call
that is abandoned before the core takes it is executed and dropped at once. Submissions of up to 150 rows have twice the limit on rows, so that large
ones through three nodes cannot keep them out.

**Cost.** The leader may hold twice as many rows of waiting calls.

**Tests.** The scenarios `stress/abandoned_bulk_blocks_payments` and `stress/abandoned_polls_block_payments`.
