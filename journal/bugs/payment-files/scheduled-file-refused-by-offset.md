# The offset of `--process-after` was discarded

**Found by** a model that tested the fixes of the queue, of payment files and of the console.

**How it showed.** On a machine in UTC, a file with the execution date D was refused with `--process-after DT00:00+02:00`.

**Cause.** Only a `process_after` cell gave the zone of the row's dates.

**Fix.** The option's offset counts too. The machine's zone still suffices, so a script that passes local midnight in UTC keeps working.

**Cost.** None known.

**Tests.** `known/scheduled_file_refused_by_offset` and `date_may_be_in_the_offset_of_the_option`.
