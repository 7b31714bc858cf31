# Searches took gigabytes, and one check blocked the API

**Found by** a model that tested the API under stress.

**How it showed.** 600 concurrent searches of a member with a queue took 1 to 3 GiB and deposed the leader. One check of 10,000 rows of U+FDFA blocked
`/livez` for 15 s.

**Cause.** A search copied 2,000 queued payments before it waited for a thread. A check folded its texts on the API's only asynchronous thread.

**Fix.** The permit for a thread precedes the copy, and every step of a check that folds texts runs under such a permit. Tokens take those permits in
turn.

**Cost.** A search that waits 10 s for a thread gets 429. A search holds its permit while the leader answers.

**Tests.** The scenarios `stress/concurrent_searches` and `stress/payment_check_blocks_api`, and `token_overtakes_the_waiting_requests_of_another`.
