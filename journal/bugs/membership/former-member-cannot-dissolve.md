# A former member could not dissolve a dead network

**Found by** a model that tested membership and the contract.

**How it showed.** A member left, and the others stopped before the second handover. Its `dissolve` was rejected, so its bond stayed locked.

**Cause.** Only the committee could dissolve.

**Fix.** So can every account whose bond is locked. The dissolution without a wait now also looks at the next committee, whose firms may be active.

**Cost.** None.

**Tests.** `membership/departed_member_cannot_dissolve`, `former_member_dissolves_only_while_its_bond_is_locked`.
