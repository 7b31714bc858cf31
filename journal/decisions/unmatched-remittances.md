# The ids of batches that a payee never saw

## The problem

A receipt has two halves. The payer sends the remittances to the payee, and the batch has the rows that they must match. A paused payee can get the first half,
and then merge the seal that executed the batch without ever seeing the second. It dropped the remittances, which were the only copy once the payer had lost its disks.
[A review](../reviews/membership-and-light-accounts.md) lost ids that way in 2 of 20 tries.

## Options

| Option | Verdict |
|---|---|
| The payer sends each payee its header and row with the remittances | Several hundred more bytes for every payment, and it still lacks the certificate. Not built. |
| Members keep the executed batches that they had locked | A payer can submit its own window to the seal and then be wiped, so that no member has it. With one holder among 300, a random query would not find it either. |
| The ledger serves executed batches for good | It needs another mirrored store and another call, and does not help while the ledger is down. Not built. |
| **The ledger sends the rows with the seal, and every member keeps them** | Chosen. The ledger keeps them only while the seal is the accepted head, for at most a closing window. Nearly any member can then answer. |

The payee's half stays in its state rather than in its history, bounded at 64 KiB per payer and a shared 16 MiB. A payer decides when remittances arrive late, so it could otherwise fill the history.

The first version asked for rows 1 s after any merge. A member on a thin link merges all the time, and then received rows that the payers were sending anyway:
`member_on_too_thin_a_link_pays_slowly_delays_nobody_and_recovers` failed. Without a seal, the first query now waits for 20 s.

Members first answered from their recent batches too. A change that dropped those batches' totals to save memory disabled that silently, because no test covered it.
Each member now derives the rows of the window below a seal from its cut, and keeps them with the executed ones.

## On real processes

A script paused four of seven members under load, froze the payer's key, wiped the payer, resumed the four and replaced the key. It then submitted every id again.
With a pause of about a second, 6 of 20 runs lost ids before the change, and 0 of 40 after it. So did none of 32 with pauses of up to 8 s, or of 20 with about 20 s.
The script is not a scenario, because a payee that closes the link before reading it would fail it within the fault model. No run showed that.

## The same loss without a seal

By the code, the ids were also lost without retained batches when the recovering payer finished the window itself. It now keeps those rows, and gets the same query.
An imported receipt also waited until the imports covered everything that the feed lacked. One that proves that it is next is now delivered at once.

Remittances of a batch that was certified normally stay unmatched if the payer has merged past it and no seal follows. The payer's backup at its successors covers that case.
