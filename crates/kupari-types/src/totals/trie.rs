//! A payer's nonzero totals, as a persistent Merkle trie whose root depends only on its contents.

use std::io;
use std::sync::{Arc, OnceLock};

use borsh::BorshSerialize;

use crate::{AccountId, Digest, Domain};

const MAX_LEAF_PAIRS: usize = 64;

pub(super) type Pair = (AccountId, u64);

/// A pair as it is hashed. That is the most frequent hash in the system, so it reads one contiguous slice.
type EncodedPair = [u8; 12];

fn encode_pair((payee, total): Pair) -> EncodedPair {
    let mut encoded = [0; 12];
    encoded[..4].copy_from_slice(&payee.0.to_le_bytes());
    encoded[4..].copy_from_slice(&total.to_le_bytes());
    encoded
}

fn decode_pair(&[a, b, c, d, total @ ..]: &EncodedPair) -> Pair {
    (AccountId(u32::from_le_bytes([a, b, c, d])), u64::from_le_bytes(total))
}

fn find_payee(pairs: &[EncodedPair], payee: AccountId) -> Option<usize> {
    pairs.binary_search_by_key(&payee, |pair| decode_pair(pair).0).ok()
}

/// A map from payee to nonzero total. A clone shares all nodes with the original.
#[derive(Clone, Debug, Default)]
pub(super) struct TotalsTrie(Option<Arc<Node>>);

#[derive(Debug)]
struct Node {
    /// Computed on first use. A follower takes the roots from its log, and so never needs it.
    digest: OnceLock<Digest>,
    contents: Contents,
}

#[derive(Debug)]
enum Contents {
    Leaf(Box<[EncodedPair]>),
    Branch([TotalsTrie; 4]),
}

/// Only 64 ids share their low 26 bits, so the `depth` of a branch is at most 12.
fn get_child_index(payee: AccountId, depth: u32) -> usize {
    (payee.0 >> (2 * depth)) as usize % 4
}

impl TotalsTrie {
    fn from_contents(contents: Contents) -> Self {
        Self(Some(Arc::new(Node { digest: OnceLock::new(), contents })))
    }

    fn contents(&self) -> Option<&Contents> {
        Some(&self.0.as_ref()?.contents)
    }

    /// Returns the value of `totals_root`.
    pub fn root(&self) -> Digest {
        let Some(node) = &self.0 else { return Digest::default() };
        *node.digest.get_or_init(|| match &node.contents {
            Contents::Leaf(pairs) => {
                let value = (pairs.len() as u32, UnprefixedBytes(pairs.as_flattened()));
                Digest::compute(Domain::TotalsLeaf, &value)
            }
            Contents::Branch(children) => {
                Digest::compute(Domain::TotalsBranch, &children.each_ref().map(Self::root))
            }
        })
    }

    /// Returns the total of `payee`, or 0.
    pub fn get_total(&self, payee: AccountId) -> u64 {
        let (mut trie, mut depth) = (self, 0);
        while let Some(Contents::Branch(children)) = trie.contents() {
            (trie, depth) = (&children[get_child_index(payee, depth)], depth + 1);
        }
        let Some(Contents::Leaf(pairs)) = trie.contents() else { return 0 };
        find_payee(pairs, payee).map_or(0, |index| decode_pair(&pairs[index]).1)
    }

    /// Calls `visit` with every payee and its total, in no particular order.
    pub fn visit_pairs(&self, visit: &mut impl FnMut(Pair)) {
        match self.contents() {
            None => {}
            Some(Contents::Leaf(pairs)) => pairs.iter().map(decode_pair).for_each(visit),
            Some(Contents::Branch(children)) => {
                children.iter().for_each(|child| child.visit_pairs(visit))
            }
        }
    }

    /// Returns a trie in which `changes` replace their payees' totals. Their payees are distinct, and
    /// their totals nonzero.
    pub fn with_pairs(&self, mut changes: Vec<Pair>) -> Self {
        // In this order, the changes under each node are adjacent, and their children in order.
        changes.sort_unstable_by_key(|&(payee, _)| get_path(payee));
        self.update_subtree(&changes, 0)
    }

    fn update_subtree(&self, changes: &[Pair], depth: u32) -> Self {
        let mut pairs = match self.contents() {
            _ if changes.is_empty() => return self.clone(),
            Some(Contents::Branch(children)) => {
                return Self::create_branch(children, changes, depth);
            }
            Some(Contents::Leaf(pairs)) => pairs.clone(),
            None => Box::default(),
        };
        let mut all_pairs = Vec::new();
        for &change in changes {
            match find_payee(&pairs, change.0) {
                Some(index) => pairs[index] = encode_pair(change),
                None => all_pairs.push(change),
            }
        }
        if !all_pairs.is_empty() {
            all_pairs.extend(pairs.iter().map(decode_pair));
            if all_pairs.len() > MAX_LEAF_PAIRS {
                all_pairs.sort_unstable_by_key(|&(payee, _)| get_path(payee));
                return Self::create_branch(&Default::default(), &all_pairs, depth);
            }
            all_pairs.sort_unstable();
            pairs = all_pairs.into_iter().map(encode_pair).collect();
        }
        Self::from_contents(Contents::Leaf(pairs))
    }

    fn create_branch(old_children: &[Self; 4], mut changes: &[Pair], depth: u32) -> Self {
        let children: [Self; 4] = std::array::from_fn(|index| {
            let count = changes.partition_point(|pair| get_child_index(pair.0, depth) == index);
            let (own_changes, later_changes) = changes.split_at(count);
            changes = later_changes;
            old_children[index].update_subtree(own_changes, depth + 1)
        });
        Self::from_contents(Contents::Branch(children))
    }
}

/// Returns the child indexes on the path to `payee`, with the root's in the highest two bits.
fn get_path(payee: AccountId) -> u32 {
    let reversed = payee.0.reverse_bits();
    (reversed & 0x5555_5555) << 1 | (reversed >> 1) & 0x5555_5555
}

struct UnprefixedBytes<'a>(&'a [u8]);

impl BorshSerialize for UnprefixedBytes<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.0)
    }
}
