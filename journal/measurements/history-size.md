# The size of the history

An hour at 300 members and 6,000 payments/s must fit in 40 GB on one machine, which holds 2.5 copies of every history. A 20 s run was
parsed field by field and scaled to an hour. Histories alone came to 47.3 GB.

| Part | GB per hour | After |
|---|---|---|
| Receipts: path to the bundle's root | 10.4 | 4.8, as one multiproof per bundle |
| Receipts: header and payer's signature | 9.3 | About 6.1, without two roots and the zero bytes |
| Receipts: certificate | 5.0 | About 1.0, once per bundle and without its root |
| Receipts: path to the remittance root | 4.0 | The same |
| Receipts: the chunk of payments and its path | 2.7 | The same |
| Receipts: ids and references | 2.0 | About 0.7, as differences |
| Receipts: frames, salts and lengths | 3.5 | About 1.7 |
| Sent batches | 10.4 | About 8, with payments as differences |

The last column is arithmetic. Measured over 60 s, histories grew by 485 MiB, or 30.5 GB an hour. The benchmark's ids and references
differ only in their last digits, which flatters the differences: random ids would add about 2 GB.

A receipt holds 1.3 payments on average, and a payee gets 3.7 receipts from a bundle. So the hashes of the proof cost far more than
the payment, and the goal of 15 GB is out of reach while a payee can prove each payment without its payer.

## Other changes

- **Logs** were 8 GB after a minute and would have approached 10, because a reused file keeps the length of its longest generation.
  A snapshot now comes after 2 to 3 MiB instead of 3 to 6. They took 4.8 GiB after a minute.
- **Fewer bundles.** We guessed that histories would shrink with the bundle rate. At 210 ms between bundles instead of about 165,
  they shrank by only 6%, because most pairs of members have one payment in a bundle either way. The same run used 18.3 cores instead
  of 21.5, with a p99 of 482 ms instead of 386. That is nearer to both goals, so the default became 200 ms.

## Rejected

- **Decoding lazily.** Decoding recomputes the omitted hashes, so that every reader sees ordinary receipts. A second receipt type would
  save that time in searches and exports. A group is limited to 32 receipts instead.
- **A compression library.** A sibling that catches up encodes entries again, and the checksums must match, so the encoding may never change.
  It also cannot drop a hash that is derivable.
- **A sent batch in the entry of its bundle's receipts** would save about 1.8 GB, and give every reader a mixed entry.
- **Shorter hashes in the remittance tree.** A payer could then commit to two references for one payment.

The first difference encoding accepted several forms of one value. The decoder fuzz test requires exactly one, and found that.
