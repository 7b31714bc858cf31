//! A payer's nonzero totals, as a persistent Merkle trie whose root depends only on its contents.

use std::sync::Arc;

use crate::{AccountId, Digest, Domain};

const MAX_LEAF_PAIRS: usize = 64;

pub(super) type Pair = (AccountId, u64);

/// A map from payee to nonzero total. A clone shares all nodes with the original.
#[derive(Clone, Debug, Default)]
pub(super) struct TotalsTrie {
    root: Digest,
    node: Node,
}

#[derive(Clone, Debug, Default)]
enum Node {
    #[default]
    Empty,
    Leaf(Arc<[Pair]>),
    Branch(Arc<[TotalsTrie; 4]>),
}

/// Only 64 ids share their low 26 bits, so the `depth` of a branch is at most 12.
fn get_child_index(payee: AccountId, depth: u32) -> usize {
    (payee.0 >> (2 * depth)) as usize % 4
}

impl TotalsTrie {
    /// Returns the value of `totals_root`.
    pub fn root(&self) -> Digest {
        self.root
    }

    /// Returns the total of `payee`, or 0.
    pub fn get_total(&self, payee: AccountId) -> u64 {
        let (mut trie, mut depth) = (self, 0);
        while let Node::Branch(children) = &trie.node {
            (trie, depth) = (&children[get_child_index(payee, depth)], depth + 1);
        }
        let Node::Leaf(pairs) = &trie.node else { return 0 };
        pairs.binary_search_by_key(&payee, |pair| pair.0).map_or(0, |index| pairs[index].1)
    }

    /// Calls `visit` with every payee and its total, in no particular order.
    pub fn visit_pairs(&self, visit: &mut impl FnMut(Pair)) {
        match &self.node {
            Node::Empty => {}
            Node::Leaf(pairs) => pairs.iter().copied().for_each(visit),
            Node::Branch(children) => children.iter().for_each(|child| child.visit_pairs(visit)),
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
        let old_pairs: &[Pair] = match &self.node {
            _ if changes.is_empty() => return self.clone(),
            Node::Branch(children) => return Self::create_branch(children, changes, depth),
            Node::Leaf(pairs) => pairs,
            Node::Empty => &[],
        };
        let mut pairs = old_pairs.to_vec();
        for &change in changes {
            match old_pairs.binary_search_by_key(&change.0, |pair| pair.0) {
                Ok(index) => pairs[index] = change,
                Err(_) => pairs.push(change),
            }
        }
        if pairs.len() > MAX_LEAF_PAIRS {
            pairs.sort_unstable_by_key(|&(payee, _)| get_path(payee));
            return Self::create_branch(&Default::default(), &pairs, depth);
        }
        if pairs.len() > old_pairs.len() {
            pairs.sort_unstable();
        }
        Self { root: hash_leaf(&pairs), node: Node::Leaf(pairs.into()) }
    }

    fn create_branch(old_children: &[Self; 4], mut changes: &[Pair], depth: u32) -> Self {
        let children: [Self; 4] = std::array::from_fn(|index| {
            let count = changes.partition_point(|pair| get_child_index(pair.0, depth) == index);
            let (own_changes, later_changes) = changes.split_at(count);
            changes = later_changes;
            old_children[index].update_subtree(own_changes, depth + 1)
        });
        let root = Digest::compute(Domain::TotalsBranch, &children.each_ref().map(Self::root));
        Self { root, node: Node::Branch(Arc::new(children)) }
    }
}

/// Returns the child indexes on the path to `payee`, with the root's in the highest two bits.
fn get_path(payee: AccountId) -> u32 {
    let reversed = payee.0.reverse_bits();
    (reversed & 0x5555_5555) << 1 | (reversed >> 1) & 0x5555_5555
}

/// This is the most frequent hash in the system, so it reads one contiguous slice.
fn hash_leaf(pairs: &[Pair]) -> Digest {
    const PAIR_BYTES: usize = 12;
    let mut bytes = [0; 4 + MAX_LEAF_PAIRS * PAIR_BYTES];
    bytes[..4].copy_from_slice(&(pairs.len() as u32).to_le_bytes());
    for (encoded, (payee, total)) in bytes[4..].chunks_exact_mut(PAIR_BYTES).zip(pairs) {
        encoded[..4].copy_from_slice(&payee.0.to_le_bytes());
        encoded[4..].copy_from_slice(&total.to_le_bytes());
    }
    Digest::hash_encoded(Domain::TotalsLeaf, &bytes[..4 + pairs.len() * PAIR_BYTES])
}
