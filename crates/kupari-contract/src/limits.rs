//! The size and work limits of a block, and the inclusion bound that follows from them.
//!
//! A block has three lanes with separate limits, so no kind of transaction displaces another:
//! fraud proofs, account transactions and checkpoints. The locks and reports of seals use what the
//! fraud proofs leave.

use kupari_types::encoding::get_encoded_size;
use kupari_types::ledger::Transaction;
use kupari_types::{MAX_LOCKED_HEADERS, MAX_LOCKED_PAYMENTS, Membership};

/// The largest encoded block. The three lanes together stay below it.
pub const MAX_BLOCK_BYTES: usize = 16 << 20;

/// Holds a double-spend proof against every member at once.
pub(crate) const PROOF_LANE_BYTES: usize = 2 << 20;
/// Bounds the pairing checks that one member causes in the seal lane of a block.
pub(crate) const SEAL_TRANSACTIONS_PER_MEMBER: usize = 8;
/// The account lane has room for this many transactions of every member, about 1 MiB in all.
pub(crate) const ACCOUNT_TRANSACTIONS_PER_MEMBER: usize = 8;
/// The account lane also has room for this many credits of the issuer.
pub(crate) const CREDITS_PER_BLOCK: usize = 1_024;
/// Holds the largest possible checkpoint of the largest committee.
pub(crate) const CHECKPOINT_LANE_BYTES: usize = (12 << 20) + (256 << 10);

/// The work of checking one head, in units of one Ed25519 verification. A lock costs one unit.
pub(crate) const HEAD_WORK: usize = 50;
/// The work of the checkpoint lane: 4,096 heads and as many locks.
pub(crate) const CHECKPOINT_LANE_WORK: usize = 4_096 * (HEAD_WORK + 1);

/// The largest part of an upload, or list of openings: half the checkpoint lane.
pub const MAX_BULK_BYTES: usize = 6 << 20;
/// The most work of one part.
pub(crate) const MAX_PART_WORK: usize = CHECKPOINT_LANE_WORK / 2;
/// The most parts of one upload.
pub const MAX_PART_COUNT: u16 = 128;
/// The most payers in one [`Transaction::SubmitLightLocks`].
pub const MAX_LIGHT_LOCK_COUNT: usize = 256;

/// One per node of a member.
pub(crate) const QUEUED_CHECKPOINTS_PER_MEMBER: usize = 3;
const MAX_QUEUED_CHECKPOINT_BYTES: usize = 512 << 20;

/// A chain with more ancestor peaks has 2^37 - 1 headers, which take 43 years at 100 per second.
const MAX_PEAK_COUNT: usize = 36;
/// Bounds a head with a 16-level Merkle path and its peaks, without the signer bitmap and totals.
const MAX_FIXED_BYTES_PER_PAYER: usize = 950 + MAX_PEAK_COUNT * 32;
/// Bounds a full window of batches: a signed header has under 320 bytes, and a payment of format 2 has
/// 12. A window of rows for [`MAX_MEMBER_COUNT`](kupari_types::MAX_MEMBER_COUNT) payees is smaller.
pub(crate) const MAX_LOCKED_BYTES: usize = MAX_LOCKED_HEADERS * 320 + MAX_LOCKED_PAYMENTS * 12;
/// Bounds the sender, signature, reference height and length prefixes.
const MAX_ENVELOPE_BYTES: usize = 128;
const MAX_VARINT_BYTES: usize = 10;

/// The limits that depend on the committee's size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// Bounds the encoding of every valid transaction, except those that [`MAX_BULK_BYTES`] bounds.
    pub max_transaction_bytes: usize,
    /// The number of checkpoints that fit in a block, however large and costly they are.
    pub checkpoints_per_block: usize,
    /// The number of checkpoints that may wait, over all members.
    pub max_queued_checkpoints: usize,
    /// The number of lock submissions in one turn of the checkpoint lane: about a checkpoint's bytes.
    pub locks_per_turn: usize,
    /// The bytes in one member's share of the seal lane.
    pub seal_bytes_per_member: usize,
    /// The number of transactions in that share.
    pub seal_transactions_per_member: usize,
}

impl Limits {
    /// Returns the limits for `member_count` members.
    pub fn new(member_count: usize) -> Self {
        let bytes_per_payer = MAX_FIXED_BYTES_PER_PAYER
            + member_count.div_ceil(8)
            + (member_count + 1) * MAX_VARINT_BYTES;
        let max_transaction_bytes = MAX_ENVELOPE_BYTES
            + (member_count * bytes_per_payer).max(bytes_per_payer + MAX_LOCKED_BYTES);
        let max_work = member_count * (HEAD_WORK + 1);
        Self {
            max_transaction_bytes,
            checkpoints_per_block: (CHECKPOINT_LANE_BYTES / max_transaction_bytes)
                .min(CHECKPOINT_LANE_WORK / max_work),
            max_queued_checkpoints: MAX_QUEUED_CHECKPOINT_BYTES / max_transaction_bytes,
            locks_per_turn: max_transaction_bytes / MAX_LOCKED_BYTES,
            seal_bytes_per_member: PROOF_LANE_BYTES / member_count,
            seal_transactions_per_member: SEAL_TRANSACTIONS_PER_MEMBER,
        }
    }

    /// Returns the size of the largest transaction of any kind.
    pub fn get_max_body_bytes(&self) -> usize {
        self.max_transaction_bytes.max(MAX_BULK_BYTES)
    }

    /// Bounds the bytes that `transaction` uses of a lane once it is signed.
    pub fn compute_signed_size(transaction: &Transaction) -> usize {
        MAX_ENVELOPE_BYTES + get_encoded_size(transaction)
    }

    /// Returns the limits for `membership`.
    pub fn from_membership(membership: &Membership) -> Self {
        Self::new(membership.registry.account_count())
    }

    /// Returns the largest number of blocks until a member's oldest queued checkpoint executes,
    /// while `competitor_count` other members submit whatever they like.
    ///
    /// Members are served least recently served first, so each competitor goes ahead at most once.
    /// The member's own locks and report, if they overflowed the seal lane before, take a turn each.
    /// Competitors that submit locks can multiply the bound by up to [`Limits::locks_per_turn`].
    pub fn get_inclusion_bound(&self, competitor_count: usize) -> usize {
        (competitor_count + 1).div_ceil(self.checkpoints_per_block)
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::MAX_MEMBER_COUNT;

    use super::*;

    #[test]
    fn block_fits_a_full_checkpoint_of_every_committee_size() {
        assert!((1..=MAX_MEMBER_COUNT).all(|count| Limits::new(count).checkpoints_per_block >= 1));
        let account_lane_bytes = (MAX_MEMBER_COUNT * ACCOUNT_TRANSACTIONS_PER_MEMBER
            + CREDITS_PER_BLOCK)
            * (MAX_ENVELOPE_BYTES + 64);
        assert!(PROOF_LANE_BYTES + account_lane_bytes + CHECKPOINT_LANE_BYTES < MAX_BLOCK_BYTES);
    }

    #[test]
    fn inclusion_bounds_are_the_documented_ones() {
        assert_eq!(Limits::new(300).get_inclusion_bound(99), 13);
        assert_eq!(Limits::new(300).get_inclusion_bound(299), 38);
        assert_eq!([350, 1_000].map(|count| Limits::new(count).locks_per_turn), [2, 15]);
        assert_eq!(Limits::new(1_000).get_inclusion_bound(333), 334);
    }
}
