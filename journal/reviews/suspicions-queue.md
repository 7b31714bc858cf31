# Refuted suspicions about the queue

**After the loss of every disk, a retry of the paid `INV-7/` is reported as cancelled because `INV-7` was.** The failure is decided, but
`is_failure_deferred` keeps the payment `queued` until the payee's receipt replaces it. `known/paid_slash_id_reported_cancelled` passes without a change.
