//! The Merkle paths of a receipt. The caller verifies that their header is certified or settled.

use borsh::{BorshDeserialize, BorshSerialize};

use super::details::is_details_path;
use super::{Body, Detail, Header, MAX_PAYMENTS, RowDetails, RowLeaf, Salt, SumNode};
use crate::MerkleProof;
use crate::encoding::decode_bounded_list;

const MAX_SUM_TREE_HEIGHT: usize = MAX_PAYMENTS.ilog2() as usize;

/// One row with its paths to both roots of a header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RowProof {
    /// The row.
    pub leaf: RowLeaf,
    /// The path from `leaf` to `rows_root`.
    pub row_path: MerkleProof,
    /// The path from the row's sum tree to `details_root`.
    pub details_path: MerkleProof,
}

/// Proves that one payment is part of a row's amount.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentProof {
    /// The payment's row.
    pub row: RowProof,
    /// The payment's sequence number.
    pub sequence: u64,
    /// The salt of its leaf.
    pub salt: Salt,
    /// The payment.
    pub detail: Detail,
    /// The siblings in the row's sum tree, from the leaf up.
    #[borsh(deserialize_with = "decode_bounded_list::<_, MAX_SUM_TREE_HEIGHT>")]
    pub siblings: Vec<SumNode>,
}

/// Why a proof does not verify.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ProofError {
    #[error("row does not match rows_root")]
    InvalidRow,
    #[error("sequence numbers do not match the row's first_offset and payment_count")]
    InvalidSequence,
    #[error("sum of the details differs from the row's amount")]
    InvalidSum,
    #[error("details are malformed or do not match details_root")]
    InvalidDetails,
}

impl RowProof {
    /// Verifies the row alone, which proves the payee's total whatever the details are.
    pub fn verify_row(&self, header: &Header) -> Result<(), ProofError> {
        let is_valid = matches!(&header.body, Body::Rows { rows_root, .. }
            if self.row_path.verify(self.leaf.compute_digest(), rows_root));
        is_valid.then_some(()).ok_or(ProofError::InvalidRow)
    }

    /// Verifies the row, and that `details` are all its payments.
    pub fn verify_details(&self, details: &RowDetails, header: &Header) -> Result<(), ProofError> {
        self.verify_row(header)?;
        if details.payments.len() != self.leaf.row.payment_count as usize {
            return Err(ProofError::InvalidSequence);
        }
        self.verify_sum_root(details.build_tree().ok_or(ProofError::InvalidDetails)?.root(), header)
    }

    fn verify_sum_root(&self, root: SumNode, header: &Header) -> Result<(), ProofError> {
        if root.sum != self.leaf.row.amount {
            return Err(ProofError::InvalidSum);
        }
        let is_valid = matches!(header.body, Body::Rows { row_count, details_root, .. }
            if is_details_path(&self.details_path, self.row_path.leaf_index.into(), row_count)
                && self.details_path.verify(root.digest, &details_root));
        is_valid.then_some(()).ok_or(ProofError::InvalidDetails)
    }
}

impl PaymentProof {
    /// Verifies that `header` pays `detail` to the row's payee with the number `sequence`.
    pub fn verify(&self, header: &Header) -> Result<(), ProofError> {
        self.row.verify_row(header)?;
        let leaf = &self.row.leaf;
        let payment_index = (self.sequence.checked_sub(header.first_sequence))
            .and_then(|offset| offset.checked_sub(leaf.first_offset.into()))
            .filter(|&index| index < leaf.row.payment_count.into())
            .ok_or(ProofError::InvalidSequence)?;
        let root = self.compute_sum_root(payment_index).ok_or(ProofError::InvalidDetails)?;
        self.row.verify_sum_root(root, header)
    }

    /// The certified `payment_count` determines the path, so a sequence number has only one leaf.
    fn compute_sum_root(&self, mut index: u64) -> Option<SumNode> {
        let mut node = self.detail.compute_leaf(&self.salt)?;
        let mut width = u64::from(self.row.leaf.row.payment_count);
        let mut siblings = self.siblings.iter();
        while width > 1 {
            if !index.is_multiple_of(2) {
                node = siblings.next()?.compute_parent(&node)?;
            } else if index + 1 < width {
                node = node.compute_parent(siblings.next()?)?;
            }
            (index, width) = (index / 2, width.div_ceil(2));
        }
        siblings.next().is_none().then_some(node)
    }
}
