# Review of the code against its libraries

A model that wrote none of the code read it beside the source of each library, at the version in `Cargo.lock`. It also reviewed the
changes after 9ffcc2e. This is a reading with targeted tests, not a proof.

## Faults found and fixed

| Fault | Consequence | Regression test |
|---|---|---|
| Each certificate restarted every aggregator's wait for the next wave. One whose batches all counted as applied was not even verified. | One cheater among the expected aggregators stopped a payment for as long as it sent forged certificates. Accomplices did the same with valid ones. Both were reproduced at 49 members. | `scenarios::pacing`, `unverified_certificate_of_applied_batches_is_ignored` |
| After a loss of all disks, the retry of a paid id could expire or be cancelled before the sealer examined it. | The client was told "never paid" instead of `possible_duplicate`, and could pay again under a new id. | `possible_duplicate_is_never_reported_as_expired_or_cancelled` |
| `ledger_key` had no small-order check, and could be a member's key. | ZIP 215 accepts a constant signature for a key such as 32 zero bytes, so anybody could sign ledger views. | `genesis_rejects_each_invalid_field` |
| A new link moved its peer's receipt query ahead of all others. | 64 payers that keep reconnecting held every active slot, so honest payers' details timed out. | `reconnecting_peers_do_not_starve_a_query` |
| Each notice rehashed every invalid early shard with its root. | At 300 members, 99 cheaters made one short notice cost 16 MB of hashing, uncharged. | `shard_is_verified_once_and_counts_only_under_its_own_root` |
| A compact bundle whose expansion failed was expanded again at every change of the cut. | Up to 4 MiB of payments hashed per bundle and certificate for 10 s, uncharged. | `expansion_waits_for_the_cut_and_is_attempted_once` |
| The latest ledger view had no `Cache-Control`. | A caching proxy could hide a takeover from a restarted node of a pair. | `proxy_may_not_cache_the_latest_view` |
| The request log had the whole HTTP method, which hyper bounds only by its buffer. | A client without a token could write 100 lines of 64 KiB per second. | `request_id_of_an_error_is_in_its_body_its_header_and_the_log` |
| A new key file was synced, but its directory was not. | A power loss could remove the key. | None: only a power loss shows it. |

The costs are calculated from the limits, not measured. The tests of the wave, the possible duplicate, the queries and the expansion
failed with their fixes removed.

The first pacing tests sent one bundle at a time. They failed only while payers also paused after each certificate, and passed without
the fix once that pause was removed: the gaps between rounds let a bundle out. They now keep two bundles in flight.

## What was checked

| Library or interface | Source read | The code's assumption, which holds |
|---|---|---|
| ed25519-zebra 5.0.1 | `verification_key.rs` | Our batch equation has the same rules as its single check: canonical `s`, any decodable `R`, the hash over the bytes as given, and the cofactor. Coefficients are 128 fresh random bits. |
| blst 0.3.17 | `lib.rs`, `pippenger.rs`, `aggregate.c` | A proof of possession has its own tag, and checks the key for subgroup and infinity. Every aggregate passes `sig_validate`; shares are checked only as sums. A sum of keys at infinity is rejected, singly and in a batch. `add` panics on an empty slice, which is excluded first. A copied key is refused in the genesis file. Our crates have no `unsafe`. |
| borsh 1.9.0 | `de/mod.rs`, `de/hint.rs` | A length prefix does not allocate its whole claimed size before the data arrives. `Bytes` decodes as `Vec<u8>`. Maps are not checked for order, and none is in a signed value. |
| sha2 0.11.3 | Our calls only | Every protocol hash starts with a distinct domain byte. Merkle leaves, nodes and roots have different domains, and a root covers its leaf count. |
| fec-rs 0.1.0 | All of `src/` but its tests | The parity rows are a Cauchy matrix, so any `data_count` shards decode. Every SIMD kernel that we reach follows an assertion of equal lengths. Its panics need counts or lengths that `ShardCollector` refuses. A wrong result matches no notice. It is a first release, with `unsafe` code, so reread it at each upgrade. |
| rustls 0.23.49, rustls-webpki 0.103.17 | `webpki/verify.rs`, `verify.rs`, both builders, `rpk_entity.rs` | Client authentication is mandatory by default. The handshake signature is checked against the presented key, which is then compared with the genesis file's before any data is used. Peer links have no resumption. Early data is off on them and on the API. |
| lsm-tree 3.1.14 | `version/{mod,optimize,persist,super_version}.rs`, `compaction/{stream,worker}.rs`, `table/{mod,multi_writer}.rs` | Overlapping runs stay newest first. Compaction keeps every version above the watermark and never zeroes a sequence number. One key never spans two tables of a run. `get` excludes its sequence number. The manifest and its directory are synced before `current` is replaced. |
| rand 0.10.5 | `rngs/thread.rs` | Keys, tokens, batch coefficients and each core's seed come from ChaCha12, seeded by the operating system. It is not reseeded on a fork, and no child runs our code before `exec`. |
| Tokens | Our code | Only SHA-256 hashes of 256-bit tokens are compared, so the comparison need not take constant time. |
| File system | Our calls | A failed sync is never retried, and only one thread at a time syncs the history. Direct I/O is aligned in address, offset and length. A segment is durable before the catalog, and the catalog before the hole. Renames in a data directory sync their directories. |
| tokio 1.55.1 | Our calls | Every `select!` branch that the node polls repeatedly is a channel, timer, signal, `accept` or `join_next`. Partial reads and writes are cancelled only with their link. |
| roxmltree 0.22.0, quick-xml 0.43.0, csv 1.4.0 | `tokenizer.rs`, `parse.rs`; `escape.rs`; our calls | No DTD, and no recursion on nesting. `escape` handles `\r` but not control characters, which we replace. |
| Raft | `kupari-replication`, against the rules from memory | Election restriction, log matching, one vote per term, commit only of the current term's entries, the follower's commit bound, a leader's parallel write, pre-vote, and reads confirmed by a round after the term's first entry. Terms and votes are not durable; vouching replaces that, as the models check. |

A peer cannot reach `DeltaCodec`, `ReceiptGroup` or a multiproof: they decode only the member's own history. Every receipt that enters a
group has valid paths, which the encoding needs.

## Known weaknesses

- A ledger view carries no proof that it is the latest. Over `http`, an attacker on the path can replay one.
- An endorser examines a bundle that is ahead of its cut again at every change of the cut, without pacing. Cheaters can keep up to 32 MiB
  of such bundles at each member. Expected aggregators still go first. Pacing these would let old bundles take the shared turn of honest payers.
- An event counts as 256 bytes of the API's read budget, but its texts can have 1.7 KB, so readers with a token can exceed that budget several times.

## Changes to tests and checks

| Change | Verdict |
|---|---|
| The benchmark's checker counts a closed account's released funds as settled. | Accepted. The sum must still be exact, slashing is checked apart, and its test fails at one missing unit. |
| One split-lock predicate in the simulator | Accepted after a fix. The old predicate excused a member only for a split directly after its own head; the new one excused any lag behind that payer. It now excuses one index. |
| Counterexamples, the offline payee, the stale ledger and the restored backup run under load. | Accepted. Each fixed balance became a comparison of all feeds, balances and settled balances, with a replay of every id. `failover.md` has the removal of guards, which the trio with too few locks did not notice; this review did not repeat it. |
| Catch-up overflows a short retention instead of restarting leaders. | Accepted. One test asserts that a cut was merged. |
| Storage faults use the common load, and incompressible texts. | Accepted. The load now provably runs before and after the faults. |
| The simulator's relay, decoder, option and alert checks; the failover and address tests | Accepted. They were ported to new formats with equal bounds, or only add assertions. |
| A devnet that the command line creates on one machine sends every bundle directly. | Accepted for speed measurements. Its fault runs cover shards only with `--max-direct-bytes`. |
