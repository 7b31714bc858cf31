# A member that alternated its claims held a frozen key's seal until it timed out

**Found by** a model that tested as a dishonest member.

**How it showed.** In each block the member denied a batch before the honest members' locks executed, and claimed it again afterwards. The batch was neither a candidate nor denied, so the honest claimants' reports never completed.
Every handover waited for a closing window. The timeout then executed every submitted batch, so a thief spent the frozen firm's whole balance.

**Cause.** A report replaced its sender's earlier claims. The model of these rules looks for states that nothing changes, and so missed a cycle.

**Fix.** The seal keeps only the claims that all of a sender's reports share. A denial is then final, and after the denial blocks each submitted batch is either taken or denied for good. An honest member endorses nothing once it reports, so it loses no claim that matters.

**Cost.** None. Only format version 9 has claims.

**Test.** `member_that_alternates_its_claims_does_not_hold_the_seal`, in which the thief got the balance without the fix.
