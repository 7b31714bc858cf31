# A sole writer's balance showed what one disk held

A model found it while it checked clients' histories. A pair on one node was cut off, and answered a submission with 503. Its balance then included that payment in `queued_minor`.

The balance was missing from the answers that wait for a later certified header. It now waits too. That costs a sole writer's balance up to two finality times after a change
to the queue, and 503 while such a change has no quorum.

Test: the scenario `history/sole_writer_balance`.
