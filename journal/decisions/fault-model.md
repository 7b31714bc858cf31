# Which failures are assumptions

**Problem.** The list of known issues mixed bugs with failures that no design removes. An operator could not tell which ones to
act on, and each attempt to patch one of the second kind added code and new bugs.

A failure belongs in [the fault model](../../docs/fault-model.md) only with an argument. Each keeps its expected-failure test.

| Failure | Argument |
|---|---|
| A whole member is reverted to a snapshot, and endorses a second spend | The member's state is identical to one that it really had, so it cannot tell a revert from a restart. Treating every cold start as a rollback would deadlock the network once n - q + 1 members restart together, because an abstention ends only with a certificate. A quorum of 201 would tolerate two such members beside 99 dishonest ones, but would stop payments when one of three equal sites fails, and gains nothing at n = 3f + 1. It moves the threshold and removes no failure. |
| A seal omits a saved payment whose endorsers are absent for the closing window | One member must be able to close alone, or a third of the members could freeze every deposit. The ledger cannot tell absent members that hold a certificate from absent members that hold none. |
| Every endorser loses its disks, or more than f members lose a pair's register | No copy of the fact remains. |
| An unquoted delimiter in a CSV text changes the amount | `Invoices 998,1000,1250` is also a valid row with the amount 1000. Equal bytes cannot give two results, so a parser can only refuse the valid file too. A control total adds the missing information. |
| A row with only an id is paid again under a rewritten id of the same format | `01/02/2027` and `02/01/2027`, or two 18-digit numbers that end in `345` and `000`, are also the ids of two legitimate payments of one fee. The rows and the history are equal in both cases, so a rule can only stop both. The 35-day window does that for equal memos, at the price of an override for weekly fees. Without that limit, or within a file, every recurring fee would stop. |
| An instruction in a title or a note is ignored | Text that forbids a payment is an open set, and so are company names and harmless notes. Stopping for every unknown text would stop every ordinary export. Dates have a shape, so those are found. |
| A pause that no clock shows | A timeout can be enforced only by a clock that advances. |
| A machine that hears too few others dates an event or a settlement by its wrong clock | It has no second clock. A ledger that waited for one would end settlement by a single member. Later settlements cannot return to the true date, because a statement of tomorrow has made today `complete`, and clients have booked that day. |
| Damage that has not been read yet | A byte can change after any read. The daily scrub bounds the time until it is found. |
| Two receipts for one payment in the sorted layout | A verifier sees the batch's earlier chunks and other leaves only as hashes. So each of the two receipts could be from an honest batch, whose receipts must stay valid. The ledger must execute such a batch above an old-format head, because it cannot tell it from one that was certified before the upgrade. The first header of format 3 ends this for a payer, and every seal has that format. |
| A flood saturates the ledger's link | The packets have used the link before the ledger sees them, so only a filter upstream helps. Windows count blocks, so that costs time, and a payment only if it lasts for a closing window. |
| A former quorum's keys complete a certificate for the reserve of a fork | The ledger cannot date a certificate that it has never seen. An honest payee loses only if it and every endorser stay away for a closing window, which is the seal's own assumption. |

## Fixes that were not built

These were assumptions at first. A fix exists for each, so they are [known issues](../../docs/known-issues.md), and each fix costs more than its bug.

| Failure | The fix and its cost |
|---|---|
| A trio reports a rollback with two empty disks, one of which was never filled | Take a volume snapshot of the remaining node while the third is unfilled. In one run nothing more happens. In another the third is filled, the member pays, all machines are lost, and the snapshot starts beside two empty disks. The three disks are equal in both runs, whatever the node wrote, including a durable exclusion. So a rule reports both or neither. A needless report costs a confirmation, and a missing one can pay twice. Only a record at other members would separate the runs, and a trio must recover without them. |
| Nodes that are declared lost still answer | An isolated node looks like a dead one. A trio could answer 503 without a witness or the ledger, as a pair does. Every partition would then refuse payments, in order to guard against an operator's error. |
| Reboots during a ledger outage stop payments | After a reboot only wall clocks could bound the age of the ledger's view. With a quorum's time, more than f wrong clocks would let released funds be spent. Today they cannot. |
| Both copies of the ledger lose a block that no node presents | The ledger could confirm a transaction only once f + 1 members have stored its block. A member could then no longer close or settle alone. |
| A recovered payment counts toward every token's daily limit | The copies of receipts omit the token's name, and a payee never has it. Counting the payment toward no token would renew a limit, which is worse. |
