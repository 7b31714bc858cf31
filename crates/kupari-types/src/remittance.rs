//! The part of a payment that only its payee receives.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Digest, Domain, MemberId, MerkleProof, MerkleTree};

/// The longest payment id.
pub const MAX_ID_BYTES: usize = 200;
/// The name of each text of a [`Remittance`], and its limit in characters. The limits are those of
/// ISO 20022 for unstructured remittance information and for identifiers.
pub const REMITTANCE_TEXTS: [(&str, usize); 5] =
    [("reference", 140), ("memo", 140), ("invoice", 35), ("shipment", 35), ("leg", 35)];
/// The limit on the sum of [`Remittance::count_bytes`] in one batch, which keeps a receipt well
/// within one message.
pub const MAX_BATCH_REMITTANCE_BYTES: usize = 5 << 20;

/// What a payment is for.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Remittance {
    /// The idempotency key chosen by the payer's client.
    pub id: String,
    /// Free text for the payee.
    pub reference: String,
    /// The other [`REMITTANCE_TEXTS`], unless all are empty.
    details: Option<Box<[String; 4]>>,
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
    /// Creates a remittance whose only text is `reference`.
    pub fn new(id: String, reference: String) -> Self {
        Self { id, reference, details: None }
    }

    /// Creates a remittance with `texts` in the order of [`REMITTANCE_TEXTS`].
    pub fn from_texts(id: String, texts: [String; 5]) -> Self {
        let [reference, details @ ..] = texts;
        let has_details = details.iter().any(|text| !text.is_empty());
        Self { id, reference, details: has_details.then(|| Box::new(details)) }
    }

    /// Returns the texts in the order of [`REMITTANCE_TEXTS`]. An absent one is empty.
    pub fn list_texts(&self) -> [&str; 5] {
        match self.details.as_deref() {
            Some([memo, invoice, shipment, leg]) => [&self.reference, memo, invoice, shipment, leg],
            None => [&self.reference, "", "", "", ""],
        }
    }

    /// Returns the total length of the id and the texts.
    pub fn count_bytes(&self) -> usize {
        self.id.len() + self.list_texts().map(str::len).iter().sum::<usize>()
    }

    /// Returns the element of [`REMITTANCE_TEXTS`] of the first text that exceeds its limit.
    pub fn find_long_text(&self) -> Option<(&'static str, usize)> {
        let is_long = |text: &str, limit| text.len() > limit && text.chars().count() > limit;
        let mut texts = self.list_texts().into_iter().zip(REMITTANCE_TEXTS);
        texts.find(|&(text, (_, limit))| is_long(text, limit)).map(|(_, field)| field)
    }

    /// Returns whether the id and every text are within their size limits.
    pub fn is_valid(&self) -> bool {
        (1..=MAX_ID_BYTES).contains(&self.id.len()) && self.find_long_text().is_none()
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
        let remittances = || self.group.remittances.iter();
        remittances().len() == payment_count
            && remittances().all(Remittance::is_valid)
            && remittances().map(Remittance::count_bytes).sum::<usize>()
                <= MAX_BATCH_REMITTANCE_BYTES
            && self.proof.verify(hash_group(payee, &self.group), root)
    }
}
