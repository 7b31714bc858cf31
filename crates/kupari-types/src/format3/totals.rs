//! A payer's nonzero totals, as a persistent Merkle trie whose root depends only on its contents.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::AccountId;
use crate::{Digest, Domain};

const MAX_LEAF_PAIRS: usize = 64;

type Pair = (AccountId, u64);

/// A map from payee to nonzero total. A clone shares all nodes with the original.
#[derive(Clone, Debug, Default)]
pub struct TotalsTrie {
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

    /// Returns every payee with its total, in payee order.
    pub fn list_pairs(&self) -> Vec<Pair> {
        let mut pairs = match &self.node {
            Node::Empty => Vec::new(),
            Node::Leaf(pairs) => pairs.to_vec(),
            Node::Branch(children) => children.iter().flat_map(Self::list_pairs).collect(),
        };
        pairs.sort();
        pairs
    }

    /// Returns a trie in which `changes` replace their payees' totals, or `None` unless the payees
    /// strictly increase and every total is nonzero.
    pub fn with_pairs(&self, changes: &[Pair]) -> Option<Self> {
        let is_valid = changes.is_sorted_by(|left, right| left.0 < right.0)
            && changes.iter().all(|&(_, total)| total > 0);
        is_valid.then(|| self.update_subtree(changes, 0))
    }

    fn update_subtree(&self, changes: &[Pair], depth: u32) -> Self {
        let old_pairs: &[Pair] = match &self.node {
            _ if changes.is_empty() => return self.clone(),
            Node::Branch(children) => return Self::create_branch(children, changes, depth),
            Node::Leaf(pairs) => pairs,
            Node::Empty => &[],
        };
        let mut merged: BTreeMap<_, _> = old_pairs.iter().copied().collect();
        merged.extend(changes.iter().copied());
        let pairs: Vec<Pair> = merged.into_iter().collect();
        if pairs.len() > MAX_LEAF_PAIRS {
            return Self::create_branch(&Default::default(), &pairs, depth);
        }
        let fixed_width = Vec::from_iter(pairs.iter().map(|&(payee, total)| (payee.0, total)));
        Self {
            root: Digest::compute(Domain::TotalsLeaf, &fixed_width),
            node: Node::Leaf(pairs.into()),
        }
    }

    fn create_branch(old_children: &[Self; 4], changes: &[Pair], depth: u32) -> Self {
        let mut partitions: [Vec<Pair>; 4] = Default::default();
        for &pair in changes {
            partitions[get_child_index(pair.0, depth)].push(pair);
        }
        let children: [Self; 4] = std::array::from_fn(|index| {
            old_children[index].update_subtree(&partitions[index], depth + 1)
        });
        let root = Digest::compute(Domain::TotalsBranch, &children.each_ref().map(Self::root));
        Self { root, node: Node::Branch(Arc::new(children)) }
    }
}
