# Wallets, rewards and who may read the ledger

## Problem

A deposit needed only the member's own key, so any member could create money. Anybody could read every balance and every pair's
totals. And a member that left gained by cheating: its bond was lost anyway, and an accomplice got a tenth of it (2,100 against 2,000).

## Wallets

The issuer's key belongs in the genesis file, but the network id hashes that file. It is hashed only if present, and defaults to the
ledger's key, which is trusted already. Existing devnets have no setting that could open their wallets or reads, and their
configuration looks like that of a real ledger behind a local proxy. The network's name is the one difference, so `devnet` is reserved.

## Rewards

| Option | Result |
|---|---|
| No reward for a closed account | The cheater reports itself before it closes |
| A fine from the offender's wallet | It first pays everything to the accomplice, so the fine hits only accidents and stolen keys |
| Lock the reward like a bond | Chosen |

The coalition now owns 90% of a bond less, and can spend exactly as much. No rule can make the spendable sum smaller while bonds are
never returned, because the offender can be left with nothing else.

## Access

Client certificates would not pass the proxies that the manual had recommended. Signed timestamps would lock out a node with a wrong
clock, and signed heights fail during a restore, which has no height. A signed challenge has neither problem, and costs one more round
trip every 15 to 30 minutes.

The ledger tells TLS from plain HTTP by the first byte, and clients trust its genesis key. So existing `http://` URLs get TLS with no
new port, file or setting.
