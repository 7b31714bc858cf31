# An invalid head after an HTTP/1.0 request got an error without a body

**Found by** a model that tested [the earlier fix](invalid-head-has-no-problem.md).

**How it showed.** On a connection that an HTTP/1.0 request had kept alive, an invalid request got an empty 400 or 431.

**Cause.** hyper's own response then has no `connection: close`, by which it was recognized.

**Fix.** The wrapper recognizes it with each `connection` header that hyper can add, and without one.

**Cost.** None known.

**Test.** `known/invalid_head_has_no_problem`.
