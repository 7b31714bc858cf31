# Domains in the protocol crate

## Problem

Nearly every feature edited the same files. `Context` had 31 fields and 307 uses, and five of the fields were mailboxes between roles. At least 20 modules
of `leader/` imported each other in a cycle. The declaration order of 59 records and 37 peer messages was the disk and wire format, and a snapshot
was migrated by appending a counted number of zero bytes. Two endorsement rules stood outside `safety`, and only comments said that a certificate was verified.

## Decisions

The alternatives below were judged by reading the code, and not built.

**Tags.** Each domain has its own enum with explicit discriminants, and a macro joins them without a further byte. A domain byte before the variant
byte needs no shared range, but would have required a second decoder for every released log. The macro asserts at compile time that the tags are distinct.

**State.** `MemberState` consists of `ChainState`, `PaymentsState` and `FeedState`, each a versioned section of a snapshot. A domain still defines its
methods on `MemberState`, because most read the cut too. Three separate state machines do not work: one `Advance` record moves a head, finishes the
pending batch, may start an abstention, and then moves the next head, and released logs must replay to identical histories. So the chain reports a
`ChainEvent` to an observer in the middle of a record. Since Rust's visibility cannot say "only the domains above", `layers.rs` checks the uses in the source text.

**Step.** Roles take the rest as parameters. Of the five mailboxes, three became the returned `CutChange`, one the aggregator's returned bundles,
and one a direct call downward. The id registry stayed with the working state: if callers updated it, one that forgot could let an id be paid twice.

**Verified certificates.** A member's own certificate used to be trusted because its sender was the member itself. Verifying it again would add a
pairing to every round of an aggregator. Instead, `VerifiedShares` adds up groups that it has checked, and yields the same type as a pairing does.
Heads from the ledger are not of this type: the node checks the ledger's signature before the protocol sees them.

## Wrong guesses

- The plan had `catch_up`, `payments` and `feed` use only `chain`. But a lock report carries failed ids, an audit reads imported receipts, and a
  recovered receipt removes a queued payment. Ordering these domains took fewer lines than routing each of those through the leader.
- The plan had the client requests in `payments`, and the endorser in `chain`. Requests use three domains and became their own. The endorser's
  scheduling needs the ranking, so it went to `aggregation`.
- A test made a snapshot of version 6 by truncating a current one, and failed on the sections. Its replacement writes the released field order itself.

## Checks

The simulator's fingerprint hashes every message and write with its time.

| Change | Seeds compared | Result |
|---|---|---|
| Moving the files | 8 | Equal |
| Tags and sections | 8 | 4 differ, because siblings send each other snapshots |
| The same, with a temporary encoder for snapshot version 7 | 24 | Equal |
| `Step` | 60 | Equal |
| Rules in `safety`, `Verified`, a handler per domain | 60 | Equal |

No golden file changed.

## Still in the live paths

`contested_by`, `overtaken`, `is_version_1`, the sorted-layout limits and `OmittedPayments::is_enabled` remain. Each changes how a released log
replays or what a member may endorse after an upgrade, so removing them needs a seal of every payer at the upgrade.
