# Header format 3

`kupari-types` implements this specification, and payers sign only this format. The older ones are in `kupari_types::legacy`.

## The problem

Format 2 has 16-bit ids, hashes a total for every member in each header, and shows every payment to every endorser.
It cannot serve tens of thousands of accounts, and its receipts depend on their signers' keys for ever.

## Notation

Values are encoded in Borsh. Integers are little-endian. A list or a UTF-8 string has a `u32` length prefix. An option is the byte 0, or the byte 1 and the value.
`H(d, ...)` is SHA-256 of the domain byte `d` followed by the values. A digest has 32 bytes, and a salt, seed or nonce has 16.

To **fold** a list, combine adjacent nodes level by level. An unpaired last node moves up unchanged. A path lists the existing siblings from the leaf up.
`Merkle(leaves)` is `H(10, leaf_count:u16, top)`, where `top` folds the leaves with `H(9, left, right)`, or is 32 zero bytes for no leaves.
A Merkle path is `leaf_index:u16 leaf_count:u16 list<Digest>`.

Account ids are `u32` and never reused. Members keep their ids. No account has the genesis member count, which is the payee of withdrawals, or 65,535, which is the issuer.

## The header

```text
0xFFFE:u16 payer:u32 index:u64 first_sequence:u64 sequence_count:u32
session:Option<u64> block_height:u64 previous:Digest
ancestor_count:u64 ancestors_root:Digest totals_root:Digest pair_count:u32 outflow:u128 body
```

| Body | Encoding | `sequence_count` | `session` |
|---|---|---|---|
| Skip | `1:u8 nonce` | At most 4,194,304 | The nonce's first 8 bytes |
| Empty | `2:u8` | 0 | The parent's |
| Seal | `3:u8 previous_index:u64` | 71,303,168 | None |
| Rows | `5:u8 row_count:u32 rows_root details_root` | The number of payments, at most 262,144 | The parent's |

The digest is `H(2, header)`, as in older formats. The first two bytes distinguish the formats.

`ChainTip::derive_child` builds every header. `ChainTip::check_extension` calls it and compares the whole header, so no field can be left unchecked. It rejects seals, which only the ledger derives.

- `index` is the parent's plus 1, and must stay in its generation. A seal has `generation << 40`, for a generation above the parent's and below 2^24.
- `first_sequence` is the parent's `first_sequence + sequence_count`. That sum must fit in `u64` for every header.
- `block_height` is at least the parent's.
- `previous` is the parent's digest, and `previous_index` is its index. A seal whose parent is a seal copies both fields from it.
- Empty and Rows need a format 3 parent with a session.
- An empty chain has index 0, block height 0, next sequence number 1, and the network id as its digest.

## Rows

A row is `payee:u32 payment_count:u32 amount:u64`, with `amount >= payment_count >= 1`. A batch has 0 to 4,096 rows.
Payees strictly increase. Each is the withdrawal payee, or an existing account other than the payer.

`rows_root` is `Merkle` of `H(70, row, first_offset:u32, total:u64)`. `first_offset` is the number of payments in earlier rows.
`total` is the payee's total after the batch, and must not overflow. Payment `i` of a row has the sequence number `first_sequence + first_offset + i`.

## Details and failed ids

Each row has a secret `seed`, which must be unpredictable to everyone but its two parties. The salt of payment `i` is the first 16 bytes of `H(71, seed, i:u32)`.
A row's sum tree folds nodes of the form `digest sum:u64`.

- A leaf is `H(72, salt, amount:u64, id, reference, memo, invoice, shipment, leg)` and `amount`. The amount is at least 1, and the six strings have the limits of format 2.
- A parent is `H(73, left.digest, left.sum, right.digest, right.sum)` and the sum of both, which must not overflow.

`details_root` is `Merkle` of each row's top digest, followed by `H(74, salt, list<id:string reason:u8>)`.
That list has at most 4,096 failed ids of 1 to 200 bytes, in strictly increasing byte order. The reason is 0 for cancelled, 1 for expired and 2 for refused.

A receipt proves the payments under one node of a row's sum tree: the whole row, an aligned block, or one payment. After its certified header, signature and payee, it has this encoding.
The secret is the byte 0 and the row's seed, or the byte 1 and the salt of the only payment. The option of a payment holds the last four texts, unless all are empty.

```text
0xFFFFFFFF row first_offset:u32 total:u64 row_path
Option<16 zero bytes, 0xFFFFFFFF, secret first_index:u32
       list<amount:u64 id reference Option<memo invoice shipment leg>>
       siblings:list<digest sum:u64> details_path>
```

The two markers are impossible lengths in the older encoding, so stored receipts keep their bytes.
The verifier checks that the payments are a whole subtree at `first_index`, folds the siblings in a tree of `payment_count` leaves, and compares the sum with the row's amount.
`details_path` must have the index of `row_path` and `row_count + 1` leaves. The path of the failed ids must have that leaf count and the index `row_count`.
Endorsers never check `details_root`. With wrong details, the row's path still proves the payee's total.

## Totals

`pair_count` and `outflow` are the number and the sum of the nonzero totals.
`totals_root` is the digest of their set at depth 0.

- An empty set has 32 zero bytes.
- Up to 64 pairs have `H(75, list<payee:u32 total:u64>)`, in payee order.
- A larger set has `H(76, child0, child1, child2, child3)`. Child `k`, at the next depth, holds the payees with `(payee >> 2 * depth) & 3 == k`.

## Ancestors

The leaves are the digests of the chain's earlier headers except seals, oldest first. Each set bit of `ancestor_count`, highest first, takes that many leaves and folds them into a peak with `H(77, left, right)`.
`ancestors_root` is `H(78, ancestor_count:u64, list<peak>)`, even for no ancestors.
A proof is `leaf_index:u64 siblings:list<Digest> ancestor_count:u64 list<peak>`. The number of siblings must equal the height of the leaf's peak.

## After an old-format parent

The first format 3 header is a skip or a seal, as [the migration](format-migration.md) requires. Its totals are the parent's nonzero dense totals, including payments to the payer itself from format 1.
Its only ancestor is its parent. If that parent is a seal, the ancestor is the seal's `previous` instead, and there is none if `previous_index` is 0.

## Reasons

- **A sum node hashes both children's sums.** With only their total, two payments of 9 in a row of 10 could each claim a sibling of 1.
- **The certified `payment_count` determines the shape of the sum tree**, and the row's index determines its leaf. Nodes need no counts, and a sequence number has at most one provable payment.
  One proof does not show that the rest of its row is well formed, but the provable payments never exceed the row's amount.
- **Salts are derived.** This costs one more hash per payment, and saves sending and storing 16 bytes. A proof reveals no other salt. It does reveal its siblings' sums, and one of them can be a single amount.
- **The leaf of failed ids is always present**, so payees cannot tell whether anything failed. It includes the reasons, so that a restored node repeats its answers.
  Nothing here prevents a payer from listing an id that it also paid. The list only informs that payer's own nodes.
- **An old-format seal is no ancestor.** The draft said both that seals are excluded and that the first header's only ancestor is its parent. Using the sealed header keeps one rule for seals of every format.
- **The trie splits on the lowest bits**, because consecutive ids then balance it. Its root depends only on its contents.

## Tests

`scripts/create-format-3-vectors.py` generates `fixtures/format-3/vectors.txt`, and `cargo test -p kupari-types --test format3` requires the same bytes from Rust.
The two share no code, but have one author. The script only encodes, and validates nothing.

A [light account](light-accounts-in-members.md) has lower limits of rows and payees, which endorsers check by `row_count` and `pair_count` in the header. Its empty chain has 32 zero bytes as its digest.
Payers commit to an empty list of failed ids, because members back theirs up in another way.
