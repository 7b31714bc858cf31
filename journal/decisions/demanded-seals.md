# Seals that members demand to end a handover

This design is model-checked. [A later entry](building-the-handover.md) says where the code differs.

## The problem

An old member reports a [handover](committee-handover.md) only once the ledger has reached its **mark** for every payer, which is the highest index of its head and locks when it stopped the old epoch.
A payer can leave a lock uncertified for ever, so members must be able to seal its chain. A Byzantine member must not be able to use that power against an honest payer or a payee.

## The rules

### The ledger

- During a handover, a member of the old committee may **demand** a seal with a header that the payer has signed. It must be of the account's current generation, signed with [that generation's key](owner-keys.md), and above the accepted head.
  A demand is redundant while a seal of that payer runs, or after the account has closed.
- The ledger records a demand only if its index is above all pending demands for that payer. **Each keeps its own index and deadline**, which is 20 blocks later. Demands of one block, and due ones that wait for the same round, merge into the highest.
- A demand is deleted when the accepted head reaches its index, or the handover ends. The view shows each payer's highest demanded index.
- When a [deadline passes](checkpoint-uploads.md#deadlines), the ledger deletes the payer's demands and starts a seal without a deadline. **A seal that already runs stays as it is.**
- Such a seal gets a deadline when its payer first requests a seal, closes, freezes its key or is slashed. **The closing window starts at that block**, and nothing moves it afterwards.
  So `RequestSeal` for the generation that is being sealed is no longer always redundant. An honest payer sends none merely because a demanded seal runs.

### Members

- A member demands a seal, with its highest header, for each mark that is unreached after 20 blocks. It repeats that until the mark is reached or a seal runs.
- A mark never rises. It falls to the member's highest remaining index when locks are released.
- **While a demand is pending**, watchers upload whenever their head of that payer is above both the accepted head and their last upload. That includes skips and empty headers.
- **Once a seal is one closing window old, an insolvent head no longer blocks a member's report.** A head is insolvent if the member's own checkpoint must omit it, after the member has merged the accepted cut.
  That happens only after an earlier seal has [omitted a saved payment](../../internals/ledger.md#a-seal-that-omits-a-saved-payment). Until then a deposit can still save the payments, as in any other seal.

### The payer

- **A payer that sees a demanded index above its chain certifies empty headers up to that index.** It has signed that index itself, so this takes at most a window of headers.

## What was wrong with the first draft

| Hole | Trace | Result | Rule |
|---|---|---|---|
| An abandoned header was enough | An honest payer signs indexes 1 and 2, loses them in a rollback, and certifies a skip at 1. A Byzantine member demands with the old header at 2. The payer is idle. | An honest, running payer is sealed | `PayerPadsToDemandedIndex` |
| A demand triggered one checkpoint | A Byzantine aggregator demands with a header in flight. The watchers react before it is certified. | The same | `WatcherRepeatsCheckpoint` |
| A seal without a deadline needed every head on the ledger | A payer spends an omitted payment. Members apply that head, and demand a seal. The ledger cannot accept the head, so they never report. | The seal and the handover never end, so the committee never changes again | `InsolventHeadDoesNotBlockReport` |
| The start of the window was unspecified, and today's code counts from the seal's start | A demanded seal runs while all honest members are offline. The payer requests a seal, which ends early. | A saved payment is lost | `WindowStartsAtRequest` |
| A second demand was unspecified | If it raises the first one's index: demand 1, two blocks, demand 2, deadline. If it restarts the deadline: demand in every block. | A busy payer is sealed, or the handover never ends | `DemandKeepsItsIndex`, `DemandKeepsItsDeadline` |
| A demand beside a requested seal was unspecified | A demand is pending and the payer closes. The demand replaces that seal by one without a deadline. | The payer cannot close without a quorum | `DemandKeepsRunningSeal` |

All were suspected from reading, and confirmed by the search. Two options were rejected without a model. Requiring f + 1 demands stalls a handover when one honest member alone has a lock.
One pending demand per payer lets a Byzantine payer advance one index per deadline, so a handover takes 16 times as long.

## The model

`cargo test -p kupari-models demands -- --nocapture` prints each search and trace. Add `--ignored` for the larger ones. Each of the 17 rules in `demands/rules.rs` has a mutation that fails.
Indexes are relative to the accepted head, so a payer pays without bound, and an endless postponement is a cycle that the search finds.

| Configuration | States |
|---|---|
| An honest payer | 4,773 |
| A Byzantine payer, without and with outages of all honest members | 31,721 and 90,521 |
| An insolvent payer, with outages | 39,619 |
| No quorum | 6,309 |
| On request: three unaccepted headers and outages, for each kind of payer | 317,120, 2,162,887 and 551,721 |

It has one payer and generation, two honest members that a quorum needs, two unaccepted headers, and timeouts of three blocks. It has no forks or abstention, and an upload is a bounded delay.
The rule about later generations is one action, so its mutation shows little.

An honest payer is safe only if it can certify a header, and a watcher can complete an upload, within the 20 blocks. A payer that goes offline with an uncertified header is sealed, and loses nothing by that.
