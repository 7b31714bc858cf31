# Tokens, approvals and alerts were lost with the disk of a sole writer

**Found by** a model that compared the copies of a sole writer's queue with the fault model, which promises that one lost disk loses nothing confirmed.

**How it showed.** One node of a pair was down. The other created a token, and lost its disk. The token then got 401. Approvals, releases and the alert were lost in the same way.

**Cause.** Only new payments were copied to other members.

**Fix.** The log lists these changes until they have a copy or are on two disks, and their answers wait like an acceptance. `access/copies.rs` restores them:

| Risk | Rule |
|---|---|
| A token was revoked after its copy. | The log of failed ids has that. If that log has a gap after the copy, the token does not return. |
| A client revokes the name, or sets the alert, before the copy returns. | The log keeps, for each setting, the key up to which copies are outdated. That also orders copies that arrive late. |
| A later rollback fetches the same copies. | The end of a fetch raises the log's latest key. |
| A returned token has a fresh daily limit. | The payments that were recovered before it count toward it. |
| A client is told that its token is invalid while the copy is on its way. | An unknown token gets 503 during the fetch. |

A model that tested this fix found three faults in it:

| How it showed | Fix | Test |
|---|---|---|
| The revocation of a token that had yet to return got 204. Its only trace was on one disk, so the token returned after a second disk loss. | It gets 503 until the token's hash is known. | `controls/revoked_token_returns_from_copy` |
| A substitute holder's copy of an approved payment was applied before the copies of its tokens. The approval was lost, and the daily limit renewed. | A copy waits up to 10 s for connected members that may have an earlier one. | `copy_waits_for_the_earlier_ones_of_a_slower_holder_even_beyond_the_memory_limit` |
| Without a quorum, a token's creation got 503 and took effect, so its repeat got 409. | A sole writer without a quorum refuses it at once. After any other timeout, the client still has to revoke the name. | `controls/refused_creation_takes_the_token_name` |

**Cost.** On a sole writer, these calls take a certified header and a holder's sync longer, and get 503 without a quorum. Every other member writes one more small record for each of them.

**Tests.** `controls/sole_writer_disk_loses_token`, `controls/sole_writer_disk_loses_approvals`, and the unit tests in `clients/requeue.rs`.
