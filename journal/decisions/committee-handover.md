# Changing the committee

This design is model-checked. [A later entry](building-the-handover.md) says where the code differs.

## The problem

Members must be able to join, leave and replace their keys while payments continue. A certificate of the old committee may be hidden, and the new committee must neither contradict it nor lose it.

## The rules

### Epochs

- A **committee** is a numbered list of n keys, of which f may be Byzantine. Its quorum is `ceil((n + f + 1) / 2)`. A new committee keeps the previous f unless a vote changes it, always within `floor((n - 1) / 3) <= f < n`.
  So when one of four leaves, all three must sign.
- Shares and certificates name an **epoch**, and headers do not. From an even epoch e, a **handover** starts the **joint epoch** e + 1, whose certificates need a quorum of the old committee and one of the new.
  Members keep their locks, and sign any epoch that they have seen and not stopped.
- A member **stops** signing epochs below e + 1 once its view includes the handover's second block, even while it abstains. After a rollback it signs nothing until its view reaches the height that the ledger answered.
- Once its stop is committed and it abstains on nobody, an old member records a **mark** per payer: the highest index of its head and locks. It **reports** once the accepted cut has reached every mark,
  or that generation's seal has ended. It [demands seals](demanded-seals.md) for the other marks.
- An old quorum of reports ends the handover and starts epoch e + 2. A handover has no timeout. Members merge that block's accepted cut before they sign with that view.
- Seals count the old committee's reports until the handover ends.
- Abstention ends per payer as today, and for all payers with the end of a handover that started after the rollback.

### Old epochs

- The end of the handover **retires** the epochs below e + 1. Members ignore their certificates. That loses nothing, because each has an honest signer among the reporters.
- The ledger takes a retired certificate only as a claim on a fork's reserve, and **only if its epoch was not yet retired when that seal ended**. The reserve stores the first such epoch.
- An epoch **expires** one closing window after it retires, and its certificates are then no evidence. A departed key counts toward f until all its epochs have expired, which takes a second handover.
  It is then **unbonded**: a closed member's bond returns, and the key may sign anything.
- A node acts only on a view that is younger than half the closing window. It takes other members' bounds on the height only if its wall clock agrees.

## What was wrong with the first draft

The draft took any retired certificate as a claim, and assumed that payees claim before a key is unbonded. A prototype passed 122 million states. The port failed after 36,331, in a smaller configuration
that nobody had run: a seal, together with enough unbonded keys for a whole quorum of an expired epoch. Nobody had suspected this hole.

1. The only member of epoch 0 locks header X during its replacement. X gets no certificate.
2. The new member certifies the rival Y in epoch 3, and its payee saves it.
3. The payer's seal gets both candidates, and ends with a reserve. The old key is already unbonded.
4. The old key signs a certificate of epoch 0 for X, and claims the reserve at once. Y never settles.

So once most founders had left, their keys could decide every later fork, and no payee had time to claim first. A certificate that retired before the seal ended is already covered by the accepted head, so no honest claim needs it (`ClaimNeedsEpochOfSeal`).
A payee now has at least one closing window after the seal.

One assumption remains, and the mutation `ClaimPrecedesUnbonding` shows that it is needed. For a reserve that stays unclaimed longer, former members count toward f of the committees that they served in from that seal on.

## The model

`cargo test -p kupari-models handover -- --nocapture` prints each search and trace. Add `--ignored` for the larger ones. Each rule in `handover/rules.rs` has a mutation that fails.
The model checks that no conflicting headers are saved, that each payee can settle with its own certificate, and that a quorum of honest members that do not abstain can finish a handover from every state.

| Configuration | States |
|---|---|
| One of four is replaced, or leaves | 83,782 and 14,428 |
| The only member is replaced, with two indexes, a seal and a rollback | 407,644 |
| The only member is replaced and unbonded, with a seal | 37,784 |
| One member, two handovers and a rollback | 5,190 |
| Four members, after a fixed prefix in which a reporter or a signer is rolled back | 382,039 and 560,297 |
| On request: the same without a prefix | 15,311,627 |
| On request: one of four is replaced with a rollback, or all are replaced | 17,452,119 and 7,147,279 |
| On request: one of four leaves and is unbonded, one of six leaves, or a fifth joins | 3,318,411, 841,769 and 6,471,227 |
| On request: one member grows to two and shrinks again, or grows to four | 1,039,538 and 863,224 |

It has one payer, two indexes, two handovers, one rollback and committees of one to six, never all at once. It has no funds, skips, later generations or uploads, and assumes that stale views are detected.
Three of the prototype's configurations, of 15 to 29 million states, were not ported. 
## Votes, readiness and dissolution

These were modelled after they were built, in `kupari-models/src/votes/`, and the search found no hole. It has four founders and a candidate, whose nodes may stop and whose owners may vote, close, leave and dissolve at any time.
It checks that a motion has a quorum of one committee within one closing window, that f falls only by a vote, that a handover needs no member that has long stopped, that a working network is never dissolved,
and that any one owner can dissolve a network without a quorum. Each of its 14 rules has a mutation that fails.

| Configuration | States |
|---|---|
| An admission, an eviction, or a vote for a lower f, each with up to two departures | 745,086, 583,212 and 150,417 |
| Three of four may leave | 361,191 |

It has one motion per search, no second handover after a departure, and no key changes. Address records and the witnesses' handling of seals and closings have no model.
