//! Bundles, and objections to their batches.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::encoding::decode_member_list;
use kupari_types::{AccountId, Batch, Digest, Domain, MerkleTree, SignedHeader};

/// Batches of different payers that are endorsed together.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bundle {
    /// The batches, in increasing order of payer.
    #[borsh(deserialize_with = "decode_member_list")]
    pub batches: Vec<Arc<Batch>>,
}

impl Bundle {
    /// Returns the tree whose root members endorse.
    pub fn build_tree(&self) -> MerkleTree {
        MerkleTree::new(self.batches.iter().map(|batch| *batch.digest()).collect())
    }

    /// Returns a digest that, unlike the root, also covers the signatures and payment lists.
    pub fn compute_digest(&self) -> Digest {
        Digest::compute(Domain::Bundle, self)
    }

    /// Returns the approximate encoded size, for size limits.
    pub fn estimate_size(&self) -> usize {
        self.batches.iter().map(|batch| batch.estimate_size()).sum()
    }

    /// Returns the batch of `payer`.
    pub fn find_batch(&self, payer: AccountId) -> Option<&Arc<Batch>> {
        let index = self.batches.binary_search_by_key(&payer, |batch| batch.header().payer).ok()?;
        Some(&self.batches[index])
    }
}

/// Why an endorser refuses one batch of a bundle.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Objection {
    /// The payer of the batch.
    pub payer: AccountId,
    /// Another header that the payer signed at that index. Without one, the endorser's head is
    /// past the batch or the payer's account is closing.
    pub conflict: Option<SignedHeader>,
}
