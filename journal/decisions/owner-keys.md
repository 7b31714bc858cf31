# Owner keys, and the freeze of a stolen node key

This design is model-checked. [A later entry](replacing-node-keys.md) says where the code differs.

## The problem

A node key is online, so it can be stolen, and today it cannot be replaced. An offline **owner key** must be able to revoke it. That must lose no saved payment,
must not let a double spender escape, and must not let an old key harm the account for ever.

## The rules

### The owner

- Only the owner key votes, closes the account, replaces itself, and freezes or replaces the node key. After the migration, the node key is also the owner key until the owner replaces it.
- **The ledger rejects a freeze that would leave a node key as the owner key.** A migrated account names its new owner key before the freeze, or in it. No new key may equal an earlier key of the account.
- Node keys have consecutive **versions**. **A freeze names the current version, and a replacement names the next one.** An owner's transaction is signed offline and has a long life, so the ledger's short memory of transactions does not stop a replay.
  A replacement of the owner key names that key's version in the same way.
- A replacement needs a frozen key. Both may be in one transaction.

### The freeze

- **Each generation has exactly one node key.** Members, seals, demands, fraud proofs and receipts verify a header only against the key of its generation. A view shows a generation together with its key.
- A freeze starts a seal, **whatever the rate limit on requests**. If a seal runs, it keeps its candidates, reports and deadline, and [gets a deadline](demanded-seals.md) if it has none.
- **The generation after that seal has no key** until the owner names one. A second freeze during the seal removes that key again.
- The seal still takes the frozen key's headers, because they may be certified.
- The ledger executes no transaction of a frozen key, **even one that already waits in the mempool or in an upload**. The new key signs all transactions and reports, and enters the next committee.
- A closing or closed account may replace its key, because it may still have to report. That starts no seal, and the account stays closed.

### Evidence

- A frozen key's headers are evidence, in its own generations, until one closing window after the end of the freeze's seal. Later seals do not move that height. For a closed account, the window starts at the freeze.
- The account stores, per key version, the key, its first generation and that height.

### A member's nodes

- Nodes that get the new key and keep their log also keep the old key, and sign with it the epochs whose committees list it.
- **A node that sees its key frozen, and lacks the replacement, signs nothing more.** That takes effect before it uses that view for anything else.
- **Nodes that start with the new key and without the member's current log are a rollback.** They [abstain](../../docs/recovery.md#abstention) from a height at or above the freeze, and report nothing meanwhile.
  This is safe even while the old nodes run, because of the next rule.
- **A member endorses a header only once its own view includes the block that the header names.** Today a certified head that names the block is enough (`is_block_seen` in `safety/endorsement.rs`), and that exception must go.
  Members then need each other's signed views, so that payments continue if the ledger fails after showing a block to only some of them.
- A pair recovers jointly after a freeze, and its [terms](witness-handover.md) order by key version before committee. The joint recovery is not modelled.

## What was wrong with the first draft

| Hole | Trace | Result | Rule |
|---|---|---|---|
| A migrated node key stayed the owner key | The owner freezes key 0. A thief gets key 0, at any later time. | The thief owns the account | `FreezeSeparatesOwnerKey` |
| The new key voted at once | Members 0 and 1 sign a hidden certificate. Member 0 starts new nodes with a new key. They and member 2 report the payer's seal. | A saved payment is lost. If they endorse a rival instead, two conflicting payments are saved | `NewKeyAbstains` |
| Only the ledger rejected the old key | The new nodes end their abstention with a fresh head. The old nodes endorse its child, and the new nodes report a seal without it. | A saved payment is lost, with no theft | `FrozenKeyStopsSigning` |
| A head could replace the view | The same, but the old nodes cannot reach the ledger. They get the fresh head from a peer, and never see the freeze. | The same. Our first correction missed this, until we compared it with the code | `ViewIncludesNamedBlock` |
| A key was evidence in any generation | The owner freezes key 0, and the thief signs two headers of the next generation. | The old key is evidence against the new key's chain | `EvidenceNeedsKeyOfGeneration` |
| Owner transactions could be replayed | Freeze 0, replace by 1, replay the freeze. Or freeze 1 and replay its replacement. | The owner cannot pay, or the stolen key returns | `FreezeNamesKeyVersion`, `ReplacementNamesKeyVersion` |
| Keys were checked on arrival | The thief queues a transaction, the owner freezes, and the ledger executes it. | A frozen key seals the new chain, reports or deposits | `SenderIsCheckedAtExecution` |
| The thief could use up the rate limit | The thief requests a seal, which ends. The owner freezes. | No seal starts, and the thief pays on | `FreezeIgnoresRequestInterval` |

All were suspected from reading, and confirmed by the search. The last four are cases that the draft left open.

## What a thief can still do

- It can spend the balance until the seal ends. That includes what arrives meanwhile, and the wallet, which a node key can deposit before the freeze.
- Until the evidence expires it can sign a fork, which forfeits the bond and closes the account, even after the owner has paid again. The ledger cannot tell that from an owner that cheats and then freezes.
- It counts toward f until the key's epochs [expire](committee-handover.md).
- With a key that is still the owner key, it takes the account. So owners must separate the keys right after the migration.

If the committee has no quorum without a member that has lost both its key and its log, that member's abstention cannot end by itself. Its operator must end it, and it then counts toward f.

## The models

`cargo test -p kupari-models keys -- --nocapture` prints each search and trace. Add `--ignored` for the larger one. Each of the 17 rules in `keys/rules.rs` has a mutation that fails.
The three rules for nodes are in `handover/replacement.rs`, which extends the model of handovers.

| Configuration | States |
|---|---|
| Three keys, four generations | 104,408 |
| Old and new nodes among four members, with a rival header or with a child | 12,439 and 63,989 |
| Old and new nodes among two members, across a handover | 92,399 |
| On request: five keys, five generations | 6,368,956 |
| On request: old and new nodes among four members, across a handover | 1,331,278 |

The account model has no amounts or quorums: a seal has one honest report, and the properties ask what a key could sign. So several mutations fail within two steps, and are a checklist more than a search.
Votes, uniqueness of keys and the replay of an owner key's replacement are not modelled. The old nodes apply no certificates after the freeze.
