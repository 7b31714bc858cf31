//! Bundles, and objections to their batches.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::encoding::decode_bounded_list;
use kupari_types::{
    AccountId, AccountSet, Batch, Digest, Domain, Header, MerkleTree, SignedHeader,
};

use crate::safety::iter_chains;

/// The most batches in a bundle.
pub(crate) const MAX_BUNDLE_BATCHES: usize = 4_096;

/// Batches that are endorsed together.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bundle {
    /// The batches, in increasing order of payer. Those of one payer are consecutive ones of its chain.
    #[borsh(deserialize_with = "decode_bounded_list::<_, MAX_BUNDLE_BATCHES>")]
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

    /// Iterates over each payer's batches.
    pub fn iter_chains(&self) -> impl Iterator<Item = &[Arc<Batch>]> + Clone {
        iter_chains(&self.batches)
    }

    /// Returns the batches of `payer`.
    pub fn find_chain(&self, payer: AccountId) -> &[Arc<Batch>] {
        let start = self.batches.partition_point(|batch| batch.header().payer < payer);
        let batches = &self.batches[start..];
        &batches[..batches.partition_point(|batch| batch.header().payer == payer)]
    }

    /// Returns the first batch of `payer`.
    pub fn find_batch(&self, payer: AccountId) -> Option<&Arc<Batch>> {
        self.find_chain(payer).first()
    }

    /// Returns a batch whose header conflicts with `header`.
    pub fn find_conflicting_batch(&self, header: &Header) -> Option<&Arc<Batch>> {
        self.find_chain(header.payer).iter().find(|batch| batch.header().conflicts_with(header))
    }

    /// Returns the bundle without the batches of the `omitted` payers.
    pub fn omit_payers(&self, omitted: &AccountSet) -> Self {
        let kept = self.batches.iter().filter(|batch| !omitted.contains(batch.header().payer));
        Self { batches: kept.cloned().collect() }
    }
}

/// Why an endorser refuses one payer's batches in a bundle.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Objection {
    /// The payer of the batch.
    pub payer: AccountId,
    /// Another header that the payer signed at one of their indexes. Without one, the endorser's head is
    /// past the batch or the payer's account is closing.
    pub conflict: Option<SignedHeader>,
}
