# A revoked token still withdrew and read

Found by a model that tested resource limits.

**How it showed.** A client sent the headers of a withdrawal, and its body 20 s after the revocation. It was paid. An open long poll returned later payments.

**Cause.** A request authenticated once, at its start.

**Fix.** One middleware authenticates again whenever a handler or a download resumes, so no handler can forget to. An interrupted write gets 503,
not 401: its payment may have been accepted before the revocation, and a 4xx status says that it was not.

**Cost.** One lookup of the token for each wake-up of a request. Not measured.

**Tests.** `stress/revoked_token_acts`.
