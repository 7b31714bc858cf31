# Why the ledger's open faults stay open

Each has a row in the [known issues](../../docs/known-issues.md). These are arguments on paper; no fix was built for them.

## After the loss of both copies

| Fault | Why no fix exists |
|---|---|
| A restore never ends while a node presents a settled seal whose batch nobody has | A view has each account's sums, but neither the batch's rows nor its header, which the payer's next header and every receipt name. So the block cannot be continued. Ending by itself would mean discarding that block after a timeout, with its payouts, although a node that is merely down may have the batch. The command cannot tell the two cases apart, so it names the member that it waits for, and the operator decides. A dishonest member that alone has such a block can cause the same wait, until the operator blocks its address. |
| A restarted seal decides otherwise than the lost one | Every other party sees the same as if the seal had not ended and that member were gone for good. In that case the seal must end after a closing window, or one absent member could lock a firm's funds for ever. |
| A relayed block that a restore has discarded stalls a member that has missed the restore | That member sees the same as in an outage, in which it must take relayed blocks to endorse. Storing that it has seen the restore would cover only a restart. Since the holder [repeats its deposits](../bugs/ledger/late-member-does-not-repeat-its-deposit.md), the stall ends by itself if they are all that was lost. |
| A lost credit or closing, or an id beyond `--forget-ids` | No disk has it any more. |

## A checkpoint among 1,000 members

The checkpoint lane has 12.25 MiB per block, and the challenge window 120 blocks. An honest checkpoint has up to 12.2 MB, and 4.16 MB was measured. Each of 333 spammers can send a valid one of the same size and with as many new heads.
From 4.3 MB on, a block holds two of them, so whichever comes last waits 167 blocks. No order of service removes that.

| Option | Why not |
|---|---|
| Serve by size | It gives about 112 blocks for the measured size, with a margin of 3% in bytes, and nothing for a larger one. It would also replace the bound of 13 blocks at 300 members. |
| Split a checkpoint | Cyclic payments can make every part insolvent. Parts that execute together need the same bytes in all. |
| Three times the lane | A block would have 41 MiB, which the released format does not allow. |

A network of that size can be founded with a `--challenge-window` of three hours, which covers the bound of 334 blocks.

## Receipts

**A payee with only a receipt.** A certificate shows that the payer was solvent with the inflow that the endorsers had seen. If all holders of that inflow are gone, its own payer closes and takes the funds after the closing window. The receipt still verifies, and no account has the money.
So no ledger can settle every receipt, unless each contains the heads that fund it, and theirs in turn. That is a whole checkpoint: up to 1.55 MB, with every pair's total, in a file that is meant for third parties.

**A payee that is down for a whole closing window.** A certificate that is presented after its signers have their bonds back looks the same whether they signed it before or after. Only a party that saw it before can tell: the payee through a timestamp, or the payer through its ancestor path.
Timestamps at all times would cover the receipts from before the outage, but not those of payments during it, nor a later loss of all disks. Every leader would then hash its whole history under peak load, so this was not done.
