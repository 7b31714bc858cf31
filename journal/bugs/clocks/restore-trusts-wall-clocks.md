# Wall clocks decided how many reports a repeated seal needs

**Found by** a model that reviewed [the fix that introduced it](../ledger/repeated-restore-stops-payer.md).

**How it showed.** In a unit test: a whole closing window after a restore, votes with stopped clocks made a second restore assume that no lost block could have ended a seal. A quorum could then end it without the only holder of a payment.

**Cause.** The elapsed time was the members' Unix time less the block's.

**Fix.** A restore stores its height with the machine's uptime, in the file in which nodes date their bound on the ledger's height. After a reboot or on another machine the age is unknown, and the seals need every report.

**Cost.** A reboot between two restores, with a member offline, pauses each payer that was ever sealed until that member returns or the closing window ends.

**Tests.** `restore_is_unseen_only_if_a_quorum_names_earlier_blocks_within_half_the_closing_window`, whose votes no longer have a time, and the scenario `known/repeated_restore_stops_payer`.
