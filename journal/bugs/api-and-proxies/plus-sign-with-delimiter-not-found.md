# The cancellation of `R&D+1` got 404 while `R&D 1` was queued

**Found by** a model that tested earlier fixes.

**How it showed.** The answer meant "never paid", but the payment stayed queued. So did one with `=`.

**Cause.** The [earlier fix](plus-sign-cancellation-paid-later.md) assumed that a client that writes `+` for a space escapes `&` and `=`.

**Fix.** Every unescaped `+` may be a space.

**Cost.** The cancellation of an unused, unescaped Base64 id with `+` uses up a second id.

**Tests.** `known/plus_sign_with_delimiter_not_found`.
