//! The remittances of a batch in formats 1 and 2, which have one Merkle leaf per payee.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use super::payment::CHUNK_PAYMENTS;
use super::{PaymentChunk, get_first_chunk_index};
use crate::details::{Salt, derive_payee_secret};
use crate::{
    AccountId, Digest, Domain, MAX_BATCH_REMITTANCE_BYTES, MerkleProof, MerkleTree, Remittance,
};

/// The remittances of one batch for one payee: one leaf of the batch's remittance tree.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RemittanceGroup {
    /// Keeps other members, who see this leaf's hash in their proofs, from testing guesses.
    pub salt: [u8; 16],
    /// One entry for each payment to the payee, in sequence order.
    pub remittances: Vec<Remittance>,
}

/// A [`RemittanceGroup`] with its path to the header's `remittance_root`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GroupProof {
    /// The leaf.
    pub group: RemittanceGroup,
    /// The path.
    pub proof: MerkleProof,
}

/// The arrangement of a batch's remittance tree, which its header names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RemittanceLayout {
    /// One leaf per payee, in payee order, as the earliest releases built it. Beyond the first
    /// chunk of payments, a receipt does not show that the payee has no second leaf.
    Sorted,
    /// A payee's leaf is at its id modulo the leaf count, which the root commits to. The leaf names
    /// the first chunk of its payments. So each payment has at most one provable remittance.
    Indexed,
}

impl RemittanceLayout {
    /// Returns the leaf of `group`, whose payments to `payee` start in the chunk `first_chunk_index`.
    pub fn hash_group(
        self,
        payee: AccountId,
        first_chunk_index: u16,
        group: &RemittanceGroup,
    ) -> Digest {
        match self {
            Self::Sorted => Digest::compute(Domain::RemittanceGroup, &(payee, group)),
            Self::Indexed => {
                Digest::compute(Domain::RemittanceGroup, &(payee, first_chunk_index, group))
            }
        }
    }

    /// Returns the index of the leaf of `payee`, which has `rank` lower payees in its batch.
    fn get_leaf_index(self, payee: AccountId, rank: usize, leaf_count: usize) -> usize {
        match self {
            Self::Sorted => rank,
            Self::Indexed => payee.index() % leaf_count,
        }
    }

    /// Returns the least leaf count at which the distinct `payees` have distinct leaves.
    fn find_leaf_count(self, payees: &[AccountId]) -> usize {
        let has_distinct_leaves = |&leaf_count: &usize| {
            let mut is_used = vec![false; leaf_count];
            payees.iter().enumerate().all(|(rank, &payee)| {
                !std::mem::replace(&mut is_used[self.get_leaf_index(payee, rank, leaf_count)], true)
            })
        };
        (payees.len()..).find(has_distinct_leaves).expect("a count above every id has no collision")
    }
}

/// Returns the `remittance_root` of `remittances`, given in sequence order, and each payee's proof.
pub(crate) fn build_groups<'a>(
    layout: RemittanceLayout,
    salt_seed: &Salt,
    remittances: impl IntoIterator<Item = (AccountId, &'a Remittance)>,
) -> (Digest, Vec<(AccountId, GroupProof)>) {
    let mut groups = BTreeMap::new();
    for (payee, remittance) in remittances {
        let group = groups.entry(payee).or_insert_with(|| RemittanceGroup {
            salt: derive_payee_secret(salt_seed, payee),
            remittances: Vec::new(),
        });
        group.remittances.push(remittance.clone());
    }
    let leaf_count = layout.find_leaf_count(&Vec::from_iter(groups.keys().copied()));
    let (mut leaves, mut payment_count) = (vec![Digest::default(); leaf_count], 0);
    for (rank, (&payee, group)) in groups.iter().enumerate() {
        leaves[layout.get_leaf_index(payee, rank, leaf_count)] =
            layout.hash_group(payee, (payment_count / CHUNK_PAYMENTS) as u16, group);
        payment_count += group.remittances.len();
    }
    let tree = MerkleTree::new(leaves);
    let proofs = groups.into_iter().enumerate().map(|(rank, (payee, group))| {
        let proof = tree.create_proof(layout.get_leaf_index(payee, rank, leaf_count));
        (payee, GroupProof { group, proof })
    });
    (tree.root(), proofs.collect())
}

impl GroupProof {
    /// Returns whether this is `payee`'s group under `root`, with one valid entry for each of its
    /// payments in `chunks`.
    pub(crate) fn verify(
        &self,
        layout: RemittanceLayout,
        payee: AccountId,
        chunks: &[PaymentChunk],
        root: &Digest,
    ) -> bool {
        let (leaf_index, leaf_count) = (self.proof.leaf_index.into(), self.proof.leaf_count.into());
        let remittances = || self.group.remittances.iter();
        let payments = || chunks.iter().flat_map(|chunk| chunk.payments.iter());
        let first_chunk_index = get_first_chunk_index(chunks);
        // Only a receipt that starts with the batch's first chunk shows every lower payee.
        let rank = match first_chunk_index {
            0 => {
                let lower_payees = payments().map(|it| it.payee).filter(|&other| other < payee);
                BTreeSet::from_iter(lower_payees).len()
            }
            _ => leaf_index,
        };
        remittances().len() == payments().filter(|payment| payment.payee == payee).count()
            && remittances().all(Remittance::is_valid)
            && remittances().map(Remittance::count_bytes).sum::<usize>()
                <= MAX_BATCH_REMITTANCE_BYTES
            && self.proof.verify(layout.hash_group(payee, first_chunk_index, &self.group), root)
            && layout.get_leaf_index(payee, rank, leaf_count) == leaf_index
    }
}
