//! The part of a payment that only its payee receives.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Digest, Domain, MemberId, MerkleProof, MerkleTree};

/// The longest payment id.
pub const MAX_ID_BYTES: usize = 200;
/// The longest payment reference.
pub const MAX_REFERENCE_BYTES: usize = 140;

/// What a payment is for.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Remittance {
    /// The idempotency key chosen by the payer's client.
    pub id: String,
    /// Free text for the payee.
    pub reference: String,
}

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
pub struct RemittanceProof {
    /// The leaf.
    pub group: RemittanceGroup,
    /// The path.
    pub proof: MerkleProof,
}

/// All remittances of one batch, grouped by payee.
pub struct RemittanceSet {
    groups: Vec<(MemberId, RemittanceGroup)>,
    tree: MerkleTree,
}

impl Remittance {
    /// Returns whether both fields are within their size limits.
    pub fn is_valid(&self) -> bool {
        (1..=MAX_ID_BYTES).contains(&self.id.len()) && self.reference.len() <= MAX_REFERENCE_BYTES
    }
}

pub(crate) fn hash_group(payee: MemberId, group: &RemittanceGroup) -> Digest {
    Digest::compute(Domain::RemittanceGroup, &(payee, group))
}

impl RemittanceSet {
    /// Groups `remittances`, given in sequence order. `salt_seed` must be secret and random.
    pub fn new<'a>(
        salt_seed: &[u8; 16],
        remittances: impl IntoIterator<Item = (MemberId, &'a Remittance)>,
    ) -> Self {
        let mut groups = BTreeMap::new();
        for (payee, remittance) in remittances {
            let group = groups.entry(payee).or_insert_with(|| {
                let digest = Digest::compute(Domain::RemittanceSalt, &(salt_seed, payee));
                let salt = std::array::from_fn(|index| digest.0[index]);
                RemittanceGroup { salt, remittances: Vec::new() }
            });
            group.remittances.push(remittance.clone());
        }
        let leaves = groups.iter().map(|(&payee, group)| hash_group(payee, group)).collect();
        Self { groups: groups.into_iter().collect(), tree: MerkleTree::new(leaves) }
    }

    /// Returns the root that the header commits to.
    pub fn root(&self) -> Digest {
        self.tree.root()
    }

    /// Returns each payee's proof.
    pub fn into_proofs(self) -> impl Iterator<Item = (MemberId, RemittanceProof)> {
        self.groups.into_iter().enumerate().map(move |(index, (payee, group))| {
            (payee, RemittanceProof { group, proof: self.tree.create_proof(index) })
        })
    }
}

impl RemittanceProof {
    /// Returns whether this is `payee`'s group under `root`, with `payment_count` valid entries.
    pub fn verify(&self, payee: MemberId, payment_count: usize, root: &Digest) -> bool {
        self.group.remittances.len() == payment_count
            && self.group.remittances.iter().all(Remittance::is_valid)
            && self.proof.verify(hash_group(payee, &self.group), root)
    }
}
