# A skip above a fork stopped an honest payee

**Found by** a model that tested the core protocol, and by one that tested the isolation of batches.

**How it showed.** A payer had a payment and a skip above it certified, hid both, and forked during its closing. It showed the skip's certificate only to
the payee. Once the payee spent that inflow, its payments stayed `pending` until the next checkpoint.

**Cause.** The other members merged a head of a closed account only if the reservation covered both its index and its outflow. A seal takes no skip
as a candidate, so the reservation ended below that index.

**Fix.** After the seal, only the outflow is compared (`is_safe_from_release`). The reservation is final by then, and every release leaves its outflow.
During the seal the index still counts, because a head at the reservation's index removes the reservation.

**Cost.** None.

**Tests.** `skip_above_a_fork_is_merged_if_the_reservation_covers_its_outflow`, and the scenarios `skip_above_fork` and `fork_stops_honest_payee`.
