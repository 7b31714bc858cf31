# A flood of empty copies stalled their holder

**Found by** a model that played a dishonest member on real processes.

**How it showed.** One member of four sent 340,000 empty copies of receipts per second, which is only 4.7 MB/s. The holder's payments took up to 11 s, and reading its feed afterwards took 21 s.

**Cause.** Each copy becomes a history entry with an index key. Only a daily quota limited their number.

**Fix.** A holder stores 4,000 copies per second in equal shares, and 4,000 more for whoever asks. It refuses the rest, so an honest payer turns to another member. A copy has up to 1,024 payments.

**Still open.** The daily quota is unchanged, so a flood still lengthens the history, only more slowly.

**Test.** `flood_of_empty_copies_is_stored_at_a_fixed_rate_and_displaces_no_other_payer`. The finder's script held in one run with the fix. It measures time, so CI does not run it.
