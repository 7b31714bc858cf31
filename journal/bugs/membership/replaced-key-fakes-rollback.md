# A replaced key fakes a rollback

**Found by** a model that tried to break the seal of a frozen key on real processes.

**How it showed.** The victim restarted with intact disks during that seal. One dishonest member reported a batch that the old key had signed after the freeze, and a log of failed ids with a gap. The feed had `member.rolled_back`, a new payment waited for a confirmation, and a replicated token was gone.

**Cause.** `adopt_chain` reports a rollback for any unknown batch of the member's own chain. That report lets `finish_recovery` accept the earlier key's gap, which revokes the restored tokens.

**Still open.** No fix has been tried. A rollback that rests only on such a batch could admit no gap of an earlier key, or could need f + 1 reporters. Ignoring the batch would hide a true rollback.

**Test.** `peers/replaced_key_fakes_rollback_and_revokes_tokens`, an expected failure.
