# Rows of an unfunded atomic request fill the queue's reserve

**Found by** a model that tested the limits, by reading. A unit test then showed it.

**Symptom.** An atomic request that began below the queue's limit could put its other rows into the reserve for funded payments, and wait there.

**Cause.** The reserve compared each row's own amount with the balance, although the row waits for the sum of its request.

**Fix.** It also requires that sum.

**Tests.** `reserve_takes_no_row_of_an_unfunded_atomic_group`.
