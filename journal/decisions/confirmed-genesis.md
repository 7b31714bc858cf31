# The issuer signs the genesis, which sets a minimum bond and forbids the old header formats

## Problem

In a trial of the founding manual, one of five firms registered a deposit of 10^15 minor units and a bond of 0, and spent the deposit.
`genesis assemble` printed neither figure. Only the issuer could credit a wallet, but it had no part in the opening balances.

Separately, a dishonest payer could have its own seal execute a batch in the sorted remittance layout, and so obtain
[two valid receipts for one payment](../bugs/seals-and-fraud/two-receipts-for-one-payment.md), even in a network that had never used that layout.

Both fixes change which signed data is valid, so they share genesis version 2.

## The confirmation

These options were compared by reasoning. Only the last was built.

| Option | Assessment |
|---|---|
| Only print the amounts | Nothing fails if nobody reads them |
| Open every account empty, and let the issuer credit it later | Bonds would need a funding transaction, and members would vote before they had posted one |
| The issuer signs each member's record | One signature per member, and the issuer never sees the total or the terms |
| A signature in a second file | Every reader of the genesis needs another path, and can omit the check |
| A signature of the network id, stored in the genesis file | The constructors of `Committee` check it, so every server and command does |

The signature is outside the network id. The firms can therefore compare the id before the issuer signs, and `assemble` stays a function of the records and options.

Released networks must still be able to change addresses. A `--format-version` option would let a copied command line found a new network in version 1.
Instead, `assemble` writes version 1 only if the result equals an existing file or a given `--network-id`.

## The header formats

`Genesis::allows_header_format` is the only rule. It is part of verifying a header's signature or certificate, which aggregators, endorsers, seals, checkpoints, fraud proofs and receipts
all do. An old-format header is thus handled like a forged one, and neither the protocol nor the contract changed. `ChainTip::check_extension` was the other candidate, but a receipt verifier never calls it.

## What remains

In a network of version 1, a seal still executes a sorted batch. Three rules were considered, and none is both safe and effective:

- Refuse it after an indexed header, or above some `block_height`. A payer that has signed nothing since the upgrade passes both, and a payer chooses its own `block_height`.
- Refuse it if only the payer submits it. An honest payer can be the only honest reporter among the endorsers of a saved batch, which would then be lost. One accomplice also defeats the rule.
- Refuse it after a deadline. That loses a saved payment if no checkpoint has reached the ledger by then.

The simulator and `TestNetwork::new` keep version 1, because recorded seeds and golden files depend on the network id. Devnets use version 2.
