# The thief of a frozen key can forfeit the bond

**Found by** the model of owner keys. **Open.**

**How it shows.** For one closing window after the freeze's seal, two conflicting headers of the frozen key slash the account and close it.

**Why no fix can exist.** Compare two runs. In the first, the owner signs two conflicting headers, gives one to a payee that is offline, and freezes its key. The payee returns and submits the proof.
In the second, a thief signs the same two headers after the freeze, and the same party submits them at the same time. The ledger gets the same bytes in both, because a header cannot prove when it was signed.
It must slash in the first, or every double spender would freeze its key. So it slashes in the second.

| Considered | Why it fails |
|---|---|
| After the seal, require one header to be certified | The thief signs a rival of any certified header |
| Require f + 1 members to have seen both headers before the freeze | A double spender shows the rival to one honest member |
| After a freeze, take proofs only from members | A payee's proof must count whoever submits it, and the thief needs only one dishonest member |
| End the evidence with the seal | A seal needs only a quorum, so a member that is offline with the rival header loses its proof |

The thief can do the same before the freeze, so the window adds time and no power.

**Test.** `thief_cannot_forfeit_the_bond_after_a_freeze`, an expected failure.
