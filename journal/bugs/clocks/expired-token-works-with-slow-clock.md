# An expired token works on a node whose clock is behind

**Found by** a model that tested the API.

**Symptom.** An expired token read the balance, and paid during a partition. A fast clock gave a valid token 401.

**Cause.** Reads used the system clock, and the leader a timestamp that is its own clock while it hears no other.

**Fix.** Only the leader decides, by its interval. It marks the tokens that may have expired in the list that nodes cache. A node asks it about a token that is marked, or expired by the system clock.
A new token's expiry is compared with the leader's time too. No format changed.

**Cost.** A token with an expiry gets 503 while the leader's interval includes that time: briefly after a failover, and for as long as a new leader hears too few clocks. The status stays readable.
A request that is open at the expiry ends with 503, and its repeat gets 401.

**Tests.** `controls/repro_expired_token_works_with_slow_clock.py`.
