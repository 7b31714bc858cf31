# A row was paid a day early if `--process-after` was in UTC

**Found by** `known/scheduled_before_execution_date`, which shows it only before 10:00 UTC.

**How it showed.** On a machine in UTC-12, a row dated 9 January was paid on 8 January at 19:47.

**Cause.** [A fix](scheduled-file-refused-by-offset.md) took the option's offset for the zone of the file's dates. But a script writes any instant in UTC.

**Fix.** A zero offset in the option names no zone, so the machine's zone applies.

**Cost.** West of UTC, a row dated D is refused with `--process-after DT00:00Z`, as before that fix. `TZ=UTC` accepts it.

**Tests.** That scenario, and `option_in_utc_does_not_start_the_local_day`.
