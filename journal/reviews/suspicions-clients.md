# Suspicions about the clients that are no bugs

Each was judged by reading the code.

- **A `pay` token uses up a withdrawal's id.** A member has one set of ids, so the token can also use any up by paying with it. The withdrawal is visibly
  `cancelled`. Paying it instead would break the promise of the cancellation's 404.
- **A paid pain.001 file is `rejected` under another `TZ`.** The zone is a part of `process_after`, which the message names, and nothing is paid twice. Tolerating
  the difference would report an id that the next day's file reuses as saved.
- **A receipt verifies with an added `"leg": ""`.** An absent text and an empty one are the same value everywhere.

- **The console shows an unconfirmed cancellation as cancelled.** Without a quorum the lookup gets 503 too, as the last test of `console/test/proxies.test.js` shows.
- **A failed repeat of a run replaces the result file's statuses with `unknown`, so a cancelled row is paid after a restore.** The protection does not depend
  on that file: other members store the cancellation. `known/repeated_run_pays_cancelled_row` covers a row whose last result is `unknown`.
