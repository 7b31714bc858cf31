# A revocation did not mark payments that waited for an approval

**Found by** a model that tested the fixes of tokens.

**How it showed.** A stolen token's small payments were `suspended` after its revocation, but those above its approval threshold looked routine.

**Cause.** The revocation skipped payments that needed an approval anyway, and `suspended` comes from its action.

**Fix.** It records the action for those too.

**Tests.** The scenario `controls/revocation_skips_unapproved_payments`.
