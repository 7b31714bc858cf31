//! The private part of a batch: a salted Merkle sum tree per row, and the failed ids.

mod failed_ids;

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::failed_ids::{FailedIds, FailureReason};
use crate::encoding::decode_bounded_list;
use crate::{AccountId, Digest, Domain, Header, HeaderBody, MAX_BATCH_PAYMENTS};
use crate::{MAX_BATCH_REMITTANCE_BYTES, MerkleProof, MerkleTree, Remittance, Row};

/// The most payments in one entry of the history, and so in one receipt that a node stores.
pub const BLOCK_PAYMENTS: usize = 1_024;
const MAX_TREE_HEIGHT: usize = MAX_BATCH_PAYMENTS.ilog2() as usize;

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

/// A node of a row's sum tree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SumNode {
    /// The digest of the subtree.
    pub digest: Digest,
    /// The sum of its amounts.
    pub sum: u64,
}

/// Where the salts of a [`DetailsProof`] come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Secret {
    /// The row's seed, with which its holder can test guesses at every payment of the row.
    Seed(Salt),
    /// The salt of the only payment in the proof.
    Salt(Salt),
}

/// The payments under one node of a row's sum tree: the whole row, a block of it, or one payment.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DetailsProof {
    /// Determines the salts.
    pub secret: Secret,
    /// The index in the row of the first of `payments`.
    pub first_index: u32,
    /// The payments, in sequence order.
    #[borsh(deserialize_with = "decode_bounded_list::<_, MAX_BATCH_PAYMENTS>")]
    pub payments: Vec<Detail>,
    /// The siblings from that node up to the top of the sum tree.
    #[borsh(deserialize_with = "decode_bounded_list::<_, MAX_TREE_HEIGHT>")]
    pub siblings: Vec<SumNode>,
    /// The path from the top to the header's `details_root`.
    pub path: MerkleProof,
}

fn truncate_digest(digest: Digest) -> Salt {
    std::array::from_fn(|index| digest.0[index])
}

/// Returns the secret that a batch with `salt_seed` shares with `payee`.
pub(crate) fn derive_payee_secret(salt_seed: &Salt, payee: AccountId) -> Salt {
    truncate_digest(Digest::compute(Domain::RemittanceSalt, &(salt_seed, payee)))
}

/// Returns whether `path` leads from `leaf` to the `details_root` of `header`, at `leaf_index`.
/// Endorsers cannot check that root, so only this check limits a row to one leaf.
fn verify_path(path: &MerkleProof, leaf: Digest, leaf_index: u32, header: &Header) -> bool {
    let HeaderBody::Rows { row_count, details_root, .. } = header.body else { return false };
    u32::from(path.leaf_index) == leaf_index
        && u64::from(path.leaf_count) == u64::from(row_count) + 1
        && path.verify(leaf, &details_root)
}

impl SumNode {
    /// Returns the parent of `self` and `right`, or `None` if the sum overflows. The digest covers
    /// both sums: with only their total, two proofs could each claim all of it.
    fn compute_parent(&self, right: &Self) -> Option<Self> {
        let sum = self.sum.checked_add(right.sum)?;
        Some(Self { digest: Digest::compute(Domain::DetailNode, &(self, right)), sum })
    }
}

impl Secret {
    fn derive_salt(self, payment_index: u32) -> Salt {
        match self {
            Self::Seed(seed) => {
                truncate_digest(Digest::compute(Domain::DetailSalt, &(seed, payment_index)))
            }
            Self::Salt(salt) => salt,
        }
    }
}

impl DetailsProof {
    /// Returns the tree of `details_root`, and the proof of each of `rows`, which have a seed and
    /// their payments. The proof of an invalid row does not verify.
    pub fn create_all(
        rows: Vec<(Salt, Vec<Detail>)>,
        failed_ids: &FailedIds,
    ) -> (MerkleTree, Vec<Self>) {
        let mut proofs = Vec::from_iter(rows.into_iter().map(|(seed, payments)| Self {
            secret: Secret::Seed(seed),
            first_index: 0,
            payments,
            siblings: Vec::new(),
            path: MerkleProof::default(),
        }));
        let tops = proofs.iter().map(|proof| proof.compute_node().unwrap_or_default().digest);
        let tree = MerkleTree::new(tops.chain([failed_ids.compute_digest()]).collect());
        for (row_index, proof) in proofs.iter_mut().enumerate() {
            proof.path = tree.create_proof(row_index);
        }
        (tree, proofs)
    }

    /// Returns the indexes of the payments in their row.
    pub fn get_indexes(&self) -> Range<u64> {
        self.first_index.into()..u64::from(self.first_index) + self.payments.len() as u64
    }

    /// Returns the levels of the subtree from the leaves up, or `None` if a sum overflows.
    fn build_levels(&self) -> Option<Vec<Vec<SumNode>>> {
        let leaves = self.payments.iter().zip(self.get_indexes()).map(|(detail, index)| {
            let Detail { amount, remittance } = detail;
            // Unlike the encoding of `Remittance`, this has one representation of empty texts.
            let salt = self.secret.derive_salt(index as u32);
            let value = (salt, amount, &remittance.id, remittance.list_texts());
            // `value` has a prefix-free encoding, so a refund's leaf equals no other.
            let digest = match remittance.get_refunded_sequence() {
                None => Digest::compute(Domain::DetailLeaf, &value),
                Some(sequence) => Digest::compute(Domain::DetailLeaf, &(value, sequence)),
            };
            SumNode { digest, sum: *amount }
        });
        let mut levels = vec![Vec::from_iter(leaves)];
        while let Some(level @ [_, _, ..]) = levels.last().map(Vec::as_slice) {
            let parents = level.chunks(2).map(|nodes| match nodes {
                [left, right] => left.compute_parent(right),
                _ => Some(nodes[0]),
            });
            levels.push(parents.collect::<Option<_>>()?);
        }
        Some(levels)
    }

    fn compute_node(&self) -> Option<SumNode> {
        self.build_levels()?.last()?.first().copied()
    }

    /// Returns, from the node up, whether each sibling in a row of `payment_count` is on the left.
    /// That certified count determines the path, so a sequence number has only one leaf.
    fn iter_sides(&self, payment_count: u32) -> impl Iterator<Item = bool> + use<> {
        let node_width = self.payments.len().next_power_of_two() as u64;
        let position = (
            u64::from(self.first_index) / node_width,
            u64::from(payment_count).div_ceil(node_width),
        );
        std::iter::successors(Some(position), |&(index, width)| {
            Some((index / 2, width.div_ceil(2)))
        })
        .take_while(|&(_, width)| width > 1)
        .filter(|&(index, width)| index ^ 1 < width)
        .map(|(index, _)| index % 2 == 1)
    }

    /// Returns the top of the sum tree of a row of `payment_count`, or `None` if the proof has another shape.
    pub(crate) fn compute_top(&self, payment_count: u32) -> Option<SumNode> {
        let (indexes, node_width) = (self.get_indexes(), self.payments.len().next_power_of_two());
        let is_subtree = indexes.start.is_multiple_of(node_width as u64)
            && indexes.end == (indexes.start + node_width as u64).min(payment_count.into());
        if !is_subtree || self.iter_sides(payment_count).count() != self.siblings.len() {
            return None;
        }
        let mut siblings = self.siblings.iter().zip(self.iter_sides(payment_count));
        siblings.try_fold(self.compute_node()?, |node, (sibling, is_left)| match is_left {
            true => sibling.compute_parent(&node),
            false => node.compute_parent(sibling),
        })
    }

    /// Returns whether these are valid payments of `row`, which is at `row_index` under `header`.
    pub(crate) fn verify(&self, row: &Row, row_index: u16, header: &Header) -> bool {
        (matches!(self.secret, Secret::Seed(_)) || self.payments.len() == 1)
            && self.payments.iter().all(|detail| detail.amount > 0 && detail.remittance.is_valid())
            && self.payments.iter().map(|detail| detail.remittance.count_bytes()).sum::<usize>()
                <= MAX_BATCH_REMITTANCE_BYTES
            && self.compute_top(row.payment_count).is_some_and(|top| {
                top.sum == row.amount
                    && verify_path(&self.path, top.digest, row_index.into(), header)
            })
    }

    /// Returns the sum of the earlier payments in a row of `payment_count`.
    pub(crate) fn sum_earlier_payments(&self, payment_count: u32) -> u64 {
        let siblings = self.siblings.iter().zip(self.iter_sides(payment_count));
        siblings.filter(|(_, is_left)| *is_left).fold(0, |sum, (it, _)| sum.saturating_add(it.sum))
    }

    /// Splits a verified proof into proofs of at most [`BLOCK_PAYMENTS`].
    pub fn split_into_blocks(self) -> Vec<Self> {
        match self.payments.len() {
            0..=BLOCK_PAYMENTS => vec![self],
            _ => self.split(BLOCK_PAYMENTS, |_| true),
        }
    }

    /// Iterates over the fewest subtrees of a verified proof that have its payments after the first `skipped_count`,
    /// which is at least 1.
    pub(crate) fn split_suffix(&self, skipped_count: u64) -> impl Iterator<Item = Self> {
        let get_width = |offset: u64| 1 << offset.trailing_zeros();
        let offsets =
            std::iter::successors(Some(skipped_count), move |&it| it.checked_add(get_width(it)));
        offsets.take_while(|&offset| offset < self.payments.len() as u64).flat_map(move |offset| {
            let first_index = self.first_index + offset as u32;
            self.split(get_width(offset) as usize, |index| index == first_index)
        })
    }

    /// Splits a verified proof into proofs of `part_length` payments, which is a power of two, and
    /// returns those whose `first_index` satisfies `is_selected`. A part of length 1 hides the seed.
    pub(crate) fn split(&self, part_length: usize, is_selected: impl Fn(u32) -> bool) -> Vec<Self> {
        let levels = self.build_levels().unwrap_or_default();
        let upper_levels = levels.get(part_length.ilog2() as usize..).unwrap_or_default();
        let first_indexes = (self.first_index..).step_by(part_length);
        let parts = self.payments.chunks(part_length).zip(first_indexes).enumerate();
        let selected = parts.filter(|(_, (_, first_index))| is_selected(*first_index));
        Vec::from_iter(selected.map(|(part_index, (payments, first_index))| {
            let inner_siblings = (upper_levels.iter().enumerate())
                .filter_map(|(height, level)| level.get((part_index >> height) ^ 1));
            Self {
                secret: match part_length {
                    1 => Secret::Salt(self.secret.derive_salt(first_index)),
                    _ => self.secret,
                },
                first_index,
                payments: payments.to_vec(),
                siblings: inner_siblings.chain(&self.siblings).copied().collect(),
                path: self.path.clone(),
            }
        }))
    }
}
