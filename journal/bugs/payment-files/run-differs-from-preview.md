# A run treated rows otherwise than their dates and priorities say

**Found by** a model that tested payment files.

**Symptom.** `--atomic --dry-run` accepted rows with different dates. A dated file reported its paid rows as rejected under another `TZ`. Two `low` rows used the daily limit before a `high` one.
By reading, a time in the repeated hour of autumn was paid an hour early, and a cheque under `TRF` was paid as a transfer.

**Cause.** Only the node compared the options of an atomic request. A date became another instant in each zone. Rows kept their order within a request, and limits apply in that order.

**Fix.** The command compares the options. The start of the same day in another zone is a repeat. All rows are submitted by priority. A repeated time is the later one, and `ChqInstr` is refused.

**Cost.** Sequence numbers follow the lines only within one priority. Zones from 11 hours off UTC still conflict, because their midnight is also that of a neighbouring day elsewhere.

**Tests.** The scenario `files/run_differs_from_its_preview`, and `repeated_hour_is_the_later_one`.
