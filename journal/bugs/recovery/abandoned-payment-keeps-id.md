# An id kept the payee and amount of an abandoned log

**Found by** a model that tested the [requeue of an outranked log](outranked-queue-is-dropped.md).

**How it showed.** A trio lost two disks, and a backup of an abandoned history won the recovery. It had the id `rent` with 900 to one payee, and the intact node had it with 700 to another. The member kept the 900, which a confirmation would have paid.

**Cause.** The requeue of the intact log got a conflict, and only logged it.

**Fix.** The requeue removes a restored payment that nobody has confirmed if its own payment has that id with other fields. An intact log is abandoned only if its node was declared lost, so its payment is the one that the client knows.
Refusing the id instead would have lost a payment that an intact disk had. Until the requeue, a client that first repeats its request, as the manual says, gets a conflict.

**Cost.** One record of format version 9.

**Test.** `known/outranked_queue_is_dropped`.
