# A recovery did not end while peers stayed ahead

**Found by** two models, which tested the core protocol and seals.

**How it showed.** A member restarted with intact disks, and waited on `lock reports from a quorum of members` for minutes. One Byzantine member
caused that by certifying skips without pause, and an honest load did so behind a link of 64 KB/s. Both scenarios depend on a race, and had
sometimes passed without a fix.

**Cause.** A report was discarded if any of its heads was ahead of the cut. The next report had later heads.

**Fix.** The report is kept, and counts once the cut has reached its heads. A later report of that peer can only lower them. The member's own head and the
lock above it come from the latest report, and a report whose lock the cut has passed is asked for again. Before, that report counted, and the next lock was missed.

**Cost.** One pending report per peer, with at most one batch. Behind the thin link, a restart took 2.8 to 3.6 s in one run, against 28 and 43 s.

**Tests.** Those in `leader/recovery.rs`, and the scenarios `recovery_starved_by_one_member` and `recovery_starves_behind_thin_link`.
