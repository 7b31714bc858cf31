# A slow holder of copies delayed all of a payer's reports

**Found by** a model that played a dishonest member on real processes.

**How it showed.** A payer paid an offline firm 500 times per second. Its first successor acknowledged no copy, but sent an acknowledgement with an unknown nonce every 20 ms. Payments to an honest payee stayed `pending` for 28 s, and that time was still rising.

**Cause.** Any acknowledgement, and any new link, ended a holder's penalty. The timeout grew with the bytes that waited, so the holder lengthened its own timeout. It could also have answered just before each deadline.

**Fix.** A holder that has not answered within the fixed part of the timeout becomes the last choice, and no message undoes that. Among such members, the one whose penalty is oldest comes first. The longer deadline still decides when a copy is sent again, so a thin link carries no more duplicates.

**Cost.** Copies spread over more members, so fewer of them lie at the first successors. A dishonest successor can still delay the transfers that it already has, once per leader and round through the committee: by up to 48 s after a burst of 2 MiB (calculated).

**Test.** `slow_holders_stay_the_last_choice_whatever_they_send`. The finder's script held in one run with the fix. It measures time, so CI does not run it.
