//! The private part of a batch: a salted Merkle sum tree per row, and the failed ids.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Body, Header, MAX_PAYMENTS, MAX_ROWS};
use crate::encoding::decode_bounded_list;
use crate::{Digest, Domain, MAX_ID_BYTES, MerkleProof, MerkleTree, Remittance};

/// The maximum number of failed ids in a batch.
pub const MAX_FAILED_IDS: usize = 4_096;
const MAX_DETAILS: usize = MAX_PAYMENTS as usize;

/// A secret that prevents dictionary attacks on a digest.
pub type Salt = [u8; 16];

/// One payment of a row.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Detail {
    /// The amount, at least 1.
    pub amount: u64,
    /// The id and the texts.
    pub remittance: Remittance,
}

/// What a payer sends to the payee of one row.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RowDetails {
    /// The secret from which each payment's salt is derived.
    pub seed: Salt,
    /// The payments in sequence order.
    #[borsh(deserialize_with = "decode_bounded_list::<_, MAX_DETAILS>")]
    pub payments: Vec<Detail>,
}

/// A node of a [`SumTree`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SumNode {
    /// The digest of the subtree.
    pub digest: Digest,
    /// The sum of its amounts.
    pub sum: u64,
}

/// The Merkle sum tree of one row. It has at least one leaf.
#[derive(Clone, Debug)]
pub struct SumTree {
    levels: Vec<Vec<SumNode>>,
    root: SumNode,
}

/// Why a payment id will never be paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum FailureReason {
    /// A client cancelled the payment.
    Cancelled = 0,
    /// Its deadline passed.
    Expired = 1,
    /// The payer's node refused it.
    Refused = 2,
}

/// The ids that fail when a batch is certified or executed: the last leaf of `details_root`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FailedIds {
    /// Hides the entries, and whether there are any, from payees.
    pub salt: Salt,
    /// The ids in strictly increasing byte order, with their reasons.
    #[borsh(deserialize_with = "decode_bounded_list::<_, MAX_FAILED_IDS>")]
    pub entries: Vec<(String, FailureReason)>,
}

impl Detail {
    /// Returns this payment's leaf, or `None` if `amount` is 0 or `remittance` is invalid.
    pub(super) fn compute_leaf(&self, salt: &Salt) -> Option<SumNode> {
        (self.amount > 0 && self.remittance.is_valid()).then(|| {
            // Unlike the encoding of `Remittance`, this has one representation of empty texts.
            let value = (salt, self.amount, &self.remittance.id, self.remittance.list_texts());
            SumNode { digest: Digest::compute(Domain::DetailLeaf, &value), sum: self.amount }
        })
    }
}

impl SumNode {
    /// Returns the parent of `self` and `right`, or `None` if the sum overflows. The digest covers
    /// both sums: with only their total, two proofs could each claim all of it.
    pub(super) fn compute_parent(&self, right: &Self) -> Option<Self> {
        let sum = self.sum.checked_add(right.sum)?;
        Some(Self { digest: Digest::compute(Domain::DetailNode, &(self, right)), sum })
    }
}

impl RowDetails {
    /// Returns the salt of the payment at `payment_index` in this row.
    pub fn derive_salt(&self, payment_index: u32) -> Salt {
        let digest = Digest::compute(Domain::DetailSalt, &(self.seed, payment_index));
        std::array::from_fn(|index| digest.0[index])
    }

    /// Builds the tree. Returns `None` if `payments` is empty, has an invalid item or overflows.
    pub fn build_tree(&self) -> Option<SumTree> {
        let mut level: Vec<SumNode> = (self.payments.iter().zip(0..))
            .map(|(detail, index)| detail.compute_leaf(&self.derive_salt(index)))
            .collect::<Option<_>>()?;
        let mut levels = Vec::new();
        while level.len() > 1 {
            let parents = level.chunks(2).map(|nodes| match nodes {
                [left, right] => left.compute_parent(right),
                _ => Some(nodes[0]),
            });
            let parents = parents.collect::<Option<_>>()?;
            levels.push(std::mem::replace(&mut level, parents));
        }
        Some(SumTree { levels, root: *level.first()? })
    }
}

impl SumTree {
    /// Returns the root, whose digest is the row's leaf of `details_root`.
    pub fn root(&self) -> SumNode {
        self.root
    }

    /// Returns the siblings on the path from the leaf at `payment_index` to the root.
    pub fn list_siblings(&self, payment_index: u32) -> Vec<SumNode> {
        (self.levels.iter().enumerate())
            .filter_map(|(height, level)| level.get((payment_index as usize >> height) ^ 1))
            .copied()
            .collect()
    }
}

impl FailedIds {
    /// Returns the leaf, or `None` if `entries` is unsorted, too long, or has an invalid id.
    pub fn compute_digest(&self) -> Option<Digest> {
        let is_valid = self.entries.len() <= MAX_FAILED_IDS
            && self.entries.is_sorted_by(|left, right| left.0 < right.0)
            && self.entries.iter().all(|(id, _)| (1..=MAX_ID_BYTES).contains(&id.len()));
        is_valid.then(|| Digest::compute(Domain::FailedIds, self))
    }

    /// Returns whether `path` proves that these are all the failed ids of `header`.
    pub fn verify(&self, path: &MerkleProof, header: &Header) -> bool {
        let Body::Rows { row_count, details_root, .. } = header.body else { return false };
        is_details_path(path, row_count, row_count)
            && self.compute_digest().is_some_and(|leaf| path.verify(leaf, &details_root))
    }
}

/// Returns whether `path` is for `leaf_index` in the details of `row_count` rows. Endorsers cannot
/// check `details_root`, so only this check limits a row to one leaf.
pub(super) fn is_details_path(path: &MerkleProof, leaf_index: u32, row_count: u32) -> bool {
    u32::from(path.leaf_index) == leaf_index
        && u64::from(path.leaf_count) == u64::from(row_count) + 1
}

/// Builds the tree of `details_root` from the root digest of each row's [`SumTree`]. Returns `None`
/// if `row_digests` has more than [`MAX_ROWS`] items or `failed_ids` is invalid.
pub fn build_details_tree(row_digests: &[Digest], failed_ids: &FailedIds) -> Option<MerkleTree> {
    let last_leaf = failed_ids.compute_digest()?;
    (row_digests.len() <= MAX_ROWS as usize)
        .then(|| MerkleTree::new([row_digests, &[last_leaf]].concat()))
}
