# A node that reached some members, but no quorum, never handed over

**Found by** a model that checked clients' histories under faults.

**Symptom.** A follower reached one other member. After one restart of the leader it led a trio, or held a pair's only claim, and the member stayed unready for the 75 s of the test.

**Cause.** A node with one link and no quorum counted as connecting, without a time limit. Such a node neither hands over nor asks its siblings to dial.

**Fix.** It counts as connecting only for 5 s after its number of connected members has reached a new peak. A link that flaps does not extend that.

**Cost.** If a network's start stalls below a quorum, the followers dial too, as they already did when no member was reachable.

**Test.** The scenario `history/partial_uplink_leader`, also with `--pair`. The member pays after about 20 s, because its processes are new.
