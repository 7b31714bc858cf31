# Replacing a node key

## The problem

A stolen node key had no remedy but leaving. The rules for a freeze were [model-checked](owner-keys.md) first. This entry records where the code differs from those models, and why.

## A member that lacks the block of the freeze

The models verify a signature against the true key of its generation. A real member has a view, which may be old. It would ban the honest sender of a header that the new key has signed.
Worse, a thief can sign the new key's *certified* header with the old key. The lagging member would store that head, and the ledger would then refuse every one of its checkpoints.

| Option | Result |
|---|---|
| Apply no head of a generation that the view does not show | A peer's update carries heads and a view together, and tasks verify while views arrive. Each place needs the check in the right order. Not built. |
| A header names its key version | Changes the signed format. Not built. |
| Endorse a new key's headers only from the next epoch | Chosen. Whoever can verify the certificate has a roster with that epoch, and so the key. Everybody else already treats the certificate as one of an unknown epoch. |

So the first payment waits for the next epoch as well as for the seal. Both take about two blocks, at the same time. A handover that is already stalled by a demanded seal delays it by up to about 45 blocks.

Uncertified headers have no epoch. The two caches of verified signatures, in the preverifier and in the aggregator's queue, are dropped at a key change. A fraud proof is kept only for a generation that has started.

## One endorsement key per epoch

The model lets new nodes sign with the old key the epochs whose committees list it. A joint epoch would then need two shares of one member.
The code gives each account one key per epoch: the new one from the next epoch, in both committees. A member thus signs a subset of what the model allows, and is absent for about two blocks. No node ever holds two keys.

## A later key signs for an earlier generation

The receipt of a pipelined batch needs the payer's signature, which the payer computes again when it learns of a descendant's certificate. After a restart it has only the new key.
So a header is valid under the key of its generation or any later one. That generation is sealed, and a later key expires as evidence no earlier than its own generations. Trying the later keys is why an account has at most 64.

## The register of a pair

A thief can store the highest ballot with every witness and on the ledger, which would stop the pair for good. Ballots have no room for a key version. Instead each key has its own register:
the ledger resets its record at the freeze, and a witness replaces its register at the first request that verifies under the new key. Witnesses verify no request of a first key, as before.

Random faults showed the cost. A pair that had just lost one disk reported a rollback after the replacement, because only the old register showed that the lost node had not written alone.
That [was fixed later](../bugs/replication/new-key-resets-register.md).

## The secret of the backups

Peers hold a member's receipts and failed ids under a secret that was derived from its node key.

| Option | Result |
|---|---|
| Keep the old key file on the nodes | Keeps a stolen key online, and a rebuilt machine needs every earlier key. Not built. |
| The replacement carries the earlier secrets, encrypted under the new key | Chosen. New receipts use the new key's secret. Failed ids keep the first, because their fingerprints cannot be computed again. |

The command therefore needs the old key. A firm that has lost every copy of it cannot replace it yet.

## A frozen key reads nothing

Old nodes therefore never see the freeze, except on a devnet. That is safe only because a member now endorses no header that names a block beyond its own view.
The owner still needs its next serial number, so that number is public. A node that starts with a key that no local file lists asks the ledger once.

## The alarm

A recovery voids every header that the member's own nodes can have forgotten. So a certified header that the member lacks outside a recovery is another process's, and raises the alarm.
An uncertified one raises none, because an abandoned header of a rollback can be replayed by anybody. The simulator checks in every run that no member with its log raises it.
