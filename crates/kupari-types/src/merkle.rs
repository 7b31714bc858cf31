//! Binary Merkle trees over digests.
//!
//! Leaves are hashed in their own [`Domain`]s and inner nodes in another, so an inner node is never
//! the digest of a leaf value. An unpaired node moves up unchanged and the root commits to the
//! leaf count, so repeating the last leaf changes the root.

mod multiproof;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Digest, Domain};
pub(crate) use multiproof::{read_multiproof, write_multiproof};

/// A tree that keeps all its levels, to produce proofs.
#[derive(Clone, Debug)]
pub struct MerkleTree {
    levels: Vec<Vec<Digest>>,
    root: Digest,
}

/// The path from one leaf to the root.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MerkleProof {
    /// The index of the leaf.
    pub leaf_index: u16,
    /// The number of leaves in the tree.
    pub leaf_count: u16,
    /// The sibling of each node on the path that has one, from the leaf up.
    pub siblings: Vec<Digest>,
}

fn hash_pair(left: &Digest, right: &Digest) -> Digest {
    Digest::compute(Domain::MerkleNode, &(left, right))
}

/// Returns the parent of one or two `nodes`.
fn hash_nodes(nodes: &[Digest]) -> Digest {
    match nodes {
        [left, right] => hash_pair(left, right),
        _ => nodes[0],
    }
}

/// Returns the parent of `node`, which is at `index` in its level.
fn hash_parent(index: u16, node: &Digest, sibling: &Digest) -> Digest {
    if index.is_multiple_of(2) { hash_pair(node, sibling) } else { hash_pair(sibling, node) }
}

fn hash_root(leaf_count: u16, top: &Digest) -> Digest {
    Digest::compute(Domain::MerkleRoot, &(leaf_count, top))
}

impl MerkleTree {
    /// Builds the tree over `leaves`.
    ///
    /// # Panics
    ///
    /// If there are more than `u16::MAX` leaves.
    pub fn new(leaves: Vec<Digest>) -> Self {
        let leaf_count = u16::try_from(leaves.len()).expect("callers bound the leaf count");
        let mut levels = Vec::new();
        let mut level = leaves;
        while level.len() > 1 {
            let parents = level.chunks(2).map(hash_nodes).collect();
            levels.push(std::mem::replace(&mut level, parents));
        }
        let root = hash_root(leaf_count, &level.first().copied().unwrap_or_default());
        levels.push(level);
        Self { levels, root }
    }

    /// Returns the root of the tree over `leaves`. Most trees have one leaf and allocate nothing.
    pub fn compute_root(mut leaves: impl Iterator<Item = Digest>) -> Digest {
        match (leaves.next(), leaves.next()) {
            (Some(only), None) => hash_root(1, &only),
            (first, second) => Self::compute_root_with(
                first.into_iter().chain(second).chain(leaves).collect(),
                |_, _| {},
            ),
        }
    }

    /// Returns the root over the leaves in `level`. Calls `visit_level` with each level above them, after the
    /// number of leaves under a full node of it.
    pub(crate) fn compute_root_with(
        mut level: Vec<Digest>,
        mut visit_level: impl FnMut(usize, &[Digest]),
    ) -> Digest {
        let leaf_count = u16::try_from(level.len()).expect("callers bound the leaf count");
        let mut subtree_leaf_count = 1;
        while level.len() > 1 {
            let parent_count = level.len().div_ceil(2);
            for index in 0..parent_count {
                level[index] = hash_nodes(&level[2 * index..level.len().min(2 * index + 2)]);
            }
            level.truncate(parent_count);
            subtree_leaf_count *= 2;
            visit_level(subtree_leaf_count, &level);
        }
        hash_root(leaf_count, &level.first().copied().unwrap_or_default())
    }

    /// Returns the root.
    pub fn root(&self) -> Digest {
        self.root
    }

    /// Returns the number of leaves.
    pub fn leaf_count(&self) -> usize {
        self.levels[0].len()
    }

    /// Returns the proof for the leaf at `leaf_index`.
    pub fn create_proof(&self, leaf_index: usize) -> MerkleProof {
        let mut siblings = Vec::with_capacity(self.levels.len() - 1);
        for (height, level) in self.levels.iter().enumerate() {
            siblings.extend(level.get((leaf_index >> height) ^ 1));
        }
        let leaf_count = self.leaf_count() as u16;
        MerkleProof { leaf_index: leaf_index as u16, leaf_count, siblings }
    }
}

impl MerkleProof {
    /// Returns whether `leaf` is at `self.leaf_index` in the tree with the given `root`.
    pub fn verify(&self, leaf: Digest, root: &Digest) -> bool {
        if self.leaf_index >= self.leaf_count {
            return false;
        }
        let mut siblings = self.siblings.iter();
        let (mut node, mut index, mut width) = (leaf, self.leaf_index, self.leaf_count);
        while width > 1 {
            if index ^ 1 < width {
                let Some(sibling) = siblings.next() else { return false };
                node = hash_parent(index, &node, sibling);
            }
            (index, width) = (index / 2, width.div_ceil(2));
        }
        siblings.next().is_none() && hash_root(self.leaf_count, &node) == *root
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_leaves(count: usize) -> Vec<Digest> {
        (0..count).map(|index| Digest::compute(Domain::Header, &index)).collect()
    }

    #[test]
    fn proof_binds_leaf_index_and_count() {
        for count in 1..20 {
            let leaves = create_leaves(count);
            let tree = MerkleTree::new(leaves.clone());
            for (index, &leaf) in leaves.iter().enumerate() {
                let proof = tree.create_proof(index);
                assert!(proof.verify(leaf, &tree.root()));
                assert!(!proof.verify(Digest::default(), &tree.root()));
                for (leaf_index, leaf_count) in (0..22).flat_map(|a| (0..22).map(move |b| (a, b))) {
                    let changed = MerkleProof { leaf_index, leaf_count, ..proof.clone() };
                    assert_eq!(changed.verify(leaf, &tree.root()), changed == proof);
                }
            }
        }
    }

    #[test]
    fn repeated_last_leaf_changes_the_root() {
        let mut leaves = create_leaves(3);
        let root = MerkleTree::new(leaves.clone()).root();
        leaves.push(leaves[2]);
        assert_ne!(MerkleTree::new(leaves).root(), root);
    }

    #[test]
    fn inner_node_is_not_a_leaf() {
        let tree = MerkleTree::new(create_leaves(4));
        for leaf_count in [2, 4] {
            let siblings = vec![tree.levels[1][1]];
            let proof = MerkleProof { leaf_index: 0, leaf_count, siblings };
            assert!(!proof.verify(tree.levels[1][0], &tree.root()));
        }
    }
}
