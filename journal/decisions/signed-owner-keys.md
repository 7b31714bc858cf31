# A new key signs before it counts

## Owner keys

One wrong digit of a new owner key [locked an account](../bugs/membership/mistyped-owner-key-locks-account.md). None of these options was measured.

| Option | Result |
|---|---|
| The old key stays the owner until the new one has signed a request | A firm that skips the second step keeps its node key as the owner key without noticing. A freeze cannot use it, because the thief has the old key. Not built. |
| The same, but the old key can only replace the new one, after a delay | An offline key rarely signs, so a thief of the node key could take the account by waiting. It also needs new ledger state. Not built. |
| The new key signs the request file | A second trip to the offline machine, during a theft, and another interface for four commands. Not built. |
| The printed key carries its own signature | Chosen. It needs no format, so it protects networks of version 8 too, and a script that passes the printed text on keeps working. |

The command checks the signature, and the ledger does not: a wrong owner key harms only the firm that names it. The signature names no account, so the key of another firm would pass.

## Node keys

A node key concerns everybody, so the ledger checks it. The earlier proof of possession names no account, and is in every view, so a member could take an applicant's endorsement key.
From format version 9 on, both new keys sign the network, the account and the keys.

Anybody may submit an owner's request, and the mempool keeps one copy of each. So a third party must not be able to attach a wrong proof. The Ed25519 signature therefore covers
the BLS signature, and is checked at the admission. The pairing check waits for the block, where only an owner can cause it.

Before version 9, the ledger checks that a key is a valid point and that no open application has it.
