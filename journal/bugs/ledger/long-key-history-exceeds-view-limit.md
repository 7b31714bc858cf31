# Key replacements could make a view too large for a restore

**Found by** a model that played a dishonest member, by reading.

**How it showed.** The ledger refused a view of more than 2 MiB from a key that it does not know. A ledger that has lost its data knows no replaced key and no admitted firm.

**Cause.** The limit left out the roster, to which each member can add 21 KB with its 64 replacements.

**Fix.** The limit includes the longest key history. Anybody can now upload 24 MB, which takes memory that is evicted first.

**Test.** `view_with_the_longest_key_history_is_read_from_an_unknown_key`.
