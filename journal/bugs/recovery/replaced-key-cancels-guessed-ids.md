# A replaced key cancelled ids that its thief guessed

**Found by** the model that limited what a replaced key proves, by reading.

**How it showed.** At a firm's first start with a new node key, one dishonest member returned a log of failed ids under the old key. The firm's next payment, whose id was in that log, failed as `cancelled`.

**Cause.** That recovery took every copy under an earlier key, because one honest member may be the only one among its answers that has a lost cancellation.

**Fix.** A failure that a client has seen is at q - 1 other members, so it cannot be absent from q - 1 answers. The recovery now ignores each entry and each gap that is. It waits up to 15 s for further answers while an entry is neither denied in that way nor returned by more than f members.
It asks for whole copies, because an answer without one would otherwise hide a shorter copy that has diverged.

**What was rejected.** Requiring f + 1 holders loses a cancellation when only one honest holder answers. Waiting without a timeout never ends if a few honest members have an entry that no quorum has, and the dishonest ones stay silent.
Ignoring a whole copy for one denied entry loses the others when each honest copy ends with another unacknowledged one.

**What failed.** A model that tested the fix noticed that, among four members, a true revocation is denied if one member missed it and another has lost its disks together with the firm. That is more than f faults, but one honest holder had sufficed before.
So with f = 1, a firm that has lost disks denies nothing: it is the one tolerated fault itself. `rolled_back_member_of_four_takes_an_entry_from_its_last_holder` shows that. On real processes that network had no quorum with either program.

**Still open.** If too few honest members answer within the timeout, the entry counts. The firm cannot tell that from a reverted volume whose other holders are down, and a wrong `cancelled` is safer than a payment after a cancellation.

**Cost.** That one recovery downloads every member's copy, up to 10 MB, and can take 15 s longer while a member is down. It drops a failure that no client has seen and that too few members have stored. With f above 1, it also drops a seen one if f other holders have lost it too.

**Tests.** `peers/replaced_key_fakes_rollback_and_revokes_tokens --cancellation` failed before. `thief_cancels_no_id_at_the_first_start_with_a_new_key` had only the thief's answer, and now has the others' too. Its former case is the expected failure `thief_cancels_no_id_while_too_few_members_answer_to_deny_it`.
