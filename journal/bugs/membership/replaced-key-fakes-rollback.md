# A replaced key fakes a rollback

**Found by** a model that tried to break the seal of a frozen key on real processes.

**How it showed.** The victim restarted with intact disks during that seal. One dishonest member reported a batch that the old key had signed after the freeze, and a log of failed ids with a gap. The feed had `member.rolled_back`, a new payment waited for a confirmation, and a replicated token was gone.

**Cause.** `adopt_chain` reported a rollback for any unknown batch of the member's own chain. That report let `finish_recovery` accept the earlier key's gap, which revoked the restored tokens.

**Fix.** A batch for which a frozen key is valid shows a rollback only if more than f members report it, so that an honest one has locked it. A true rollback with fewer reports is still found if the batch can have a certificate, because the seal then executes it and its header is ahead of the disks.
A gap under the earlier key is also ignored if [q - 1 members deny it](../recovery/replaced-key-cancels-guessed-ids.md).

**Cost.** If the only trace of a rollback is an uncertified header that at most f members have locked, and the seal of the frozen key drops it, the feed has `member.restarted` without `member.rolled_back`.

**Test.** `peers/replaced_key_fakes_rollback_and_revokes_tokens`, which was an expected failure.
