# Keeping fec-rs, ring and humantime

## The problem

`fec-rs` has had one release, `ring` has few maintainers, and `humantime` has an advisory for being unmaintained. Each should go if a better-kept library serves as well.

## fec-rs 0.1.0

We measured the bundles' three layouts as the relay uses them: a new codec for each call, and a decoding with two data shards missing. Times are the best of 300 calls, in µs, on a shared machine.

| Library | 20 KB, 9 of 17: encode, decode | 150 KB, 16 of 28 | 1 MB, 32 of 52 | Memory at first use |
|---|---|---|---|---|
| fec-rs 0.1.0 | 4, 4 | 33, 22 | 440, 564 | 0.2 MB |
| reed-solomon-simd 3.1.0 | 3, 151 | 22, 314 | 158, 746 | 9 MB |
| reed-solomon-erasure 6.0.0, without its C code | 37, 13 | 384, 105 | 4,608, 988 | 0.1 MB |

One member encodes a bundle, and 299 may decode it. `reed-solomon-simd` decodes the usual bundle 38 times slower, and adds 9 MB to each of up to 1,000 processes. `reed-solomon-erasure` encodes ten times slower, on every payment's path.
**It stays.** We have [read all of it](../reviews/library-review.md), and a wrong result matches no notice. `relay/shards.rs` is its only user.

## ring 0.17.14

It is the provider of rustls, and supplies ChaCha20-Poly1305, HKDF and HMAC. The alternative that rustls supports is `aws-lc-rs`, which has a compatible interface and more maintainers. We did not build or measure it.
It would add the AWS-LC library to every build, for a node that uses X25519, Ed25519 and two ciphers. Neither library signs or verifies a payment.
**It stays** while it has no open advisory, which `cargo deny check` reports. A replacement is a feature flag of rustls and about a dozen imports, and changes no format.

## humantime 2.4.0

`jiff` is already linked and parses durations. Of 17 spellings that we tried with jiff 0.2, it refuses six that `humantime` accepts: `0`, `1.5d`, `30s 1m`, `1month`, `1M` and `1y`.
Those spellings are valid in released options. Accepting them again needs a parser of our own around jiff. **It stays.** It parses only an operator's command line.
