# A replaced node key forged a recovered receipt

**Found by** a model that tested with a dishonest member.

**How it showed.** Long after a stolen key was replaced, a payer lost its disk. A member with the old key returned a backed-up receipt without any signature. The payer took its id for the paid one, paid the real invoice twice, and never paid the other.

**Cause.** Decryption under any earlier secret counted as authentication, and the receipt was never verified.

**Fix.** Only the present key authenticates. Any other returned receipt is verified, and so is each pending one once it has its certificate. Returned items wait in one queue per answer, and the answers take turns.

**Cost.** After a key replacement, a recovery from old copies takes one pairing per certificate on the protocol thread, at most eight per step.

**Test.** `keys/replaced_key_forges_recovered_receipt`.
