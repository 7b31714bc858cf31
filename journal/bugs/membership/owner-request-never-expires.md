# An owner's request could be made to never expire

**Found by** a model that tested membership and the contract.

**How it showed.** The online machine wrote a distant `expiry_height`. The offline owner signed without seeing it, and the request executed three closing windows later.

**Cause.** Nobody bounded the height from above.

**Fix.** The ledger rejects a height that is more than one closing window ahead. Its holder could wait for that, so the request file also has a height that the ledger has signed,
and `member sign` checks the expiry against it and prints it.

**Cost.** The machines that write, sign and submit one request file need this release.

**Tests.** `membership/owner_request_never_expires`, `request_that_expires_after_more_than_one_closing_window_is_rejected`.
