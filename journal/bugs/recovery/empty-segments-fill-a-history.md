# Empty segments filled a successor's history

**Found by** a model that tested segments as a dishonest member.

**How it showed.** One member stored 1.1 million empty segments at a successor in 40 s. Reading that successor's feed then took 5 s.

**Cause.** A segment counted as 256 bytes of its quota, which allowed 8 million a day. Their rate was at first unlimited too, and has since shared the limit for copies.

**Fix.** A segment counts as at least 8 KiB, which allows 262,144 at once and as many per day. An honest payer sends one small segment per second, and its other segments are full.

**Cost.** A payer with a steady trickle of payments uses a third of that quota.

**Test.** `flood_of_empty_segments_is_limited_in_rate_and_in_number`.
