# Repeated queries for late details fill a thin link

**Found by** the simulator, in seed 503 of `promises_hold_across_departures_under_random_faults`.

**How it showed.** After all faults had ended, a payer on a path of 200 kbit/s had 187 KB of receipt pages queued, and its queue did not drain within 5 s.

**Cause.** A payee repeated its query for the details in a hole of its feed at a quarter of `details_timeout_ms`, which was 750 ms in that run, although the page was still on its way.

**Fix.** The scan repeats such a query only after the 3 s that any other query gets.

**Cost.** None at the default timeout, whose quarter is longer.

**Tests.** That seed.
