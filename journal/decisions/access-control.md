# Tokens, approvals, holds and atomic requests

## Problem

In a trial of the released program, one `pay` token sent a firm's whole balance in 7 ms, and no payment, event or log named it. Tokens were in each node's
configuration file, so a revocation reached one node at a time. Three legs of one shipment ended as saved, saved and refused.

## Where the checks run

| Option | Result |
|---|---|
| Each node applies the limits | Not built. Three nodes would each allow the whole daily limit. |
| Every node authenticates from its own committed state | Not built. A follower lags, so it would refuse a new token and accept a revoked one. |
| **The leader checks each change against its working state, and a node caches the tokens** | Chosen. |

A submission uses the cached token, so it costs no further round trip. At first, any other request with a replicated token waited for a refresh that began after it, and
a token of a configuration file waited for none. So such a token could read on other nodes after its revocation. A refresh before each of its reads would have doubled the
calls of every existing client. Now a refresh gives a lease of 750 ms for both kinds, and a revocation is answered only after that long. A busy node renews its lease in the background, twice a second.
An unknown token causes a refresh only if it has the prefix `kupari_m_`, and concurrent requests share it.

## A restore

| Option | Result |
|---|---|
| Suspend every token after a rollback | Not built. Every restore would stop the firm's systems, although most lose no revocation. |
| **Add the revocation to the log of failed ids** | Chosen. A quorum of other members already stores that log, and a recovery already reads it. Only a gap in the log revokes every token. |

A rollback also loses the daily usage. A receipt names no token, and backing up each payment's token with a quorum would cost every payment a message. So a forgotten payment
counts toward every restored token that may pay its payee, from the time of its recovery. That can refuse too much, but never allows too much, and an administrator can replace the token.

## The audit log

An entry in the history for each submission would double the entries of a member that pays singly, and wake every waiting reader once more.
So a payment carries its own actions, and only the rare other changes are entries. The price is that the log has two sources, so its pages are not in one order.

The name of the token is in each payment, and not a number that refers to a table. A history entry then stays readable without the state, and the tokens of configuration files need no table.
The flags byte of the options keeps the released encoding for payments without a name.

## Atomic requests

The rows get consecutive queue indexes in one record. The first row competes for the funds of all, and a decided failure applies to all in the same step.
So no new record, status or refusal reason was needed. The first version checked the queue's capacity before it marked the rows as waiting for an approval,
and the acceptance then rejected some of them. The simulator found that in 7 of 100 seeds, with a queue of 10.

The second commit of a failure still looked at each row alone. During a recovery, one row was refused as a possible duplicate at once, while another waited for its payee and was then cancelled.
Now the rows wait together, fail in one step, and are all possible duplicates if one is.

## Holds

A hold could reserve its funds on arrival, but it would then overtake older payments that are funded and not batched yet. It does so only if the whole queue stays funded.
Otherwise the batch builder reserves them when the payment's turn comes.

## Refunds

A table of refunded sums in the state would grow for ever, and a rollback would lose it. Instead each saved refund has a key in the history's index, so
the refunds that a payee returns after a loss of all disks count again. The link is one more field of the remittance, and enters a leaf's hash only if it is set.

## Cost

Release builds of the commit that added tokens, approvals, holds and atomic requests, and of its parent, ran on a shared 32-core machine with a load average above 100.
Refunds came later, and were not measured.

| Measurement | Before | After |
|---|---|---|
| CPU time per payment of the payer's only node, in µs, in six rounds of 200,000. Both networks ran at once, and got the same requests of 2,500 rows in turn. | 7.35, 8.55, 9.90, 11.05, 10.95, 12.70 | 7.85, 8.85, 10.25, 11.50, 11.20, 13.15 |
| CPU time of all ten nodes of four members, in s, for `kupari bench --rate 30000 --duration 8s`, alternately | 6.97, 8.80, 9.63, 7.85 | 7.71, 7.58, 9.67, 7.53 |

The payer's node spends 0.25 to 0.5 µs more per payment, which is 3.8% over all rounds and 6.8% in the worst. Only the payer's own nodes do any of this work, and in
the whole network the difference is below the noise. Finality was not compared, because the machine was overloaded. Instructions could not be counted: the machine has no counters, and the node crashes under Valgrind.

### A token with limits against one without

The same release build ran two devnets of four members and ten nodes at once, so that both met the same noise from a load average near 100. One got the benchmark's load through the tokens of its configuration files.
The other got it through replicated tokens with a limit per payment and per day, an approval threshold, a list of payees and an expiry. They swapped roles in each of six rounds of 12 s.
Four members overstate the tokens' share, because only the payer's nodes check them.

| CPU time of all nodes per payment, in µs | Without limits | With limits | Over all rounds | Worst round |
|---|---|---|---|---|
| Bulk calls, 20,000 payments per second | 55.2, 58.0, 63.4, 58.8, 52.9, 59.7 | 55.4, 59.4, 56.4, 56.3, 51.5, 63.8 | -1.5% | +6.9% |
| Single calls, 2,000 per second | 536, 514, 509, 394, 331, 340 | 546, 497, 506, 404, 338, 324 | -0.3% | +2.5% |

The cost is below the noise. The median finality differed by up to 29% between the two, in both directions, so this machine cannot show 5% of it.
