//! The part of a payment that only its payee receives.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::payment::CHUNK_PAYMENTS;
use crate::{AccountId, Digest, Domain, MerkleProof, MerkleTree};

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

/// The arrangement of a batch's remittance tree, which its header names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RemittanceLayout {
    /// One leaf per payee, in payee order, as earlier releases built it. A path does not show that
    /// the payee has no second leaf, so members endorse no new batch with this layout.
    Sorted,
    /// A payee's leaf is at its id modulo the leaf count, which the root commits to. The leaf names
    /// the first chunk of its payments. So each payment has at most one provable remittance.
    Indexed,
}

/// All remittances of one batch, grouped by payee.
pub struct RemittanceSet {
    groups: Vec<(AccountId, RemittanceGroup)>,
    layout: RemittanceLayout,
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

impl RemittanceSet {
    /// Groups `remittances`, given in sequence order. `salt_seed` must be secret and random.
    pub fn new<'a>(
        salt_seed: &[u8; 16],
        remittances: impl IntoIterator<Item = (AccountId, &'a Remittance)>,
    ) -> Self {
        Self::with_layout(RemittanceLayout::Indexed, salt_seed, remittances)
    }

    /// Like [`RemittanceSet::new`], for a batch whose header names `layout`.
    pub fn with_layout<'a>(
        layout: RemittanceLayout,
        salt_seed: &[u8; 16],
        remittances: impl IntoIterator<Item = (AccountId, &'a Remittance)>,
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
        let leaf_count = layout.find_leaf_count(&Vec::from_iter(groups.keys().copied()));
        let (mut leaves, mut payment_count) = (vec![Digest::default(); leaf_count], 0);
        for (rank, (&payee, group)) in groups.iter().enumerate() {
            leaves[layout.get_leaf_index(payee, rank, leaf_count)] =
                layout.hash_group(payee, (payment_count / CHUNK_PAYMENTS) as u16, group);
            payment_count += group.remittances.len();
        }
        Self { groups: groups.into_iter().collect(), layout, tree: MerkleTree::new(leaves) }
    }

    /// Returns the root that the header commits to.
    pub fn root(&self) -> Digest {
        self.tree.root()
    }

    /// Returns each payee's proof.
    pub fn into_proofs(self) -> impl Iterator<Item = (AccountId, RemittanceProof)> {
        self.groups.into_iter().enumerate().map(move |(rank, (payee, group))| {
            let index = self.layout.get_leaf_index(payee, rank, self.tree.leaf_count());
            (payee, RemittanceProof { group, proof: self.tree.create_proof(index) })
        })
    }
}

impl RemittanceProof {
    /// Returns whether this is `payee`'s group under `root`, with `payment_count` valid entries for the
    /// payments from the chunk `first_chunk_index` on.
    pub(crate) fn verify(
        &self,
        layout: RemittanceLayout,
        payee: AccountId,
        first_chunk_index: u16,
        payment_count: usize,
        root: &Digest,
    ) -> bool {
        let (leaf_index, leaf_count) = (self.proof.leaf_index.into(), self.proof.leaf_count.into());
        let remittances = || self.group.remittances.iter();
        remittances().len() == payment_count
            && remittances().all(Remittance::is_valid)
            && remittances().map(Remittance::count_bytes).sum::<usize>()
                <= MAX_BATCH_REMITTANCE_BYTES
            && self.proof.verify(layout.hash_group(payee, first_chunk_index, &self.group), root)
            && layout.get_leaf_index(payee, leaf_index, leaf_count) == leaf_index
    }
}
