//! The public part of a batch: one row per payee.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::AccountId;
use crate::{Digest, Domain, MerkleTree};

/// The maximum number of payments in a batch.
pub const MAX_PAYMENTS: u32 = 262_144;
/// The maximum number of rows in a batch.
pub const MAX_ROWS: u32 = 4_096;

/// All payments of one batch to one payee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Row {
    /// The credited account, or the withdrawal payee.
    #[borsh(
        serialize_with = "AccountId::write_fixed_width",
        deserialize_with = "AccountId::read_fixed_width"
    )]
    pub payee: AccountId,
    /// The number of payments, at least 1.
    pub payment_count: u32,
    /// Their sum, at least `payment_count`.
    pub amount: u64,
}

/// A row with the values that validation derives for it: one leaf of `rows_root`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RowLeaf {
    /// The row.
    pub row: Row,
    /// The sum of `payment_count` over the preceding rows.
    pub first_offset: u32,
    /// The payer's total to the payee after this batch.
    pub total: u64,
}

impl RowLeaf {
    /// Returns the digest of this leaf.
    pub fn compute_digest(&self) -> Digest {
        Digest::compute(Domain::Row, self)
    }
}

/// Builds the tree of `rows_root`, or returns `None` if `leaves` has more than [`MAX_ROWS`] items.
pub fn build_rows_tree(leaves: &[RowLeaf]) -> Option<MerkleTree> {
    (leaves.len() <= MAX_ROWS as usize)
        .then(|| MerkleTree::new(leaves.iter().map(RowLeaf::compute_digest).collect()))
}
