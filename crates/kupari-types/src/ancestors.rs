//! The Merkle mountain range over a header's ancestors.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::decode_bounded_list;
use crate::{Digest, Domain, Header};

/// The state that suffices to append to a mountain range. It accompanies each head.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AncestorPeaks {
    /// The number of ancestors.
    pub leaf_count: u64,
    /// The root of one perfect tree per set bit of `leaf_count`, highest bit first.
    #[borsh(deserialize_with = "decode_bounded_list::<_, 64>")]
    pub digests: Vec<Digest>,
}

/// Every node of a mountain range, to produce proofs.
#[derive(Clone, Debug, Default)]
pub struct AncestorTree {
    levels: Vec<Vec<Digest>>,
}

/// The path from an ancestor to a later header's `ancestors_root`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AncestorProof {
    /// The index of the ancestor's leaf.
    pub leaf_index: u64,
    /// The siblings from the leaf up to its peak.
    #[borsh(deserialize_with = "decode_bounded_list::<_, 63>")]
    pub siblings: Vec<Digest>,
    /// The peaks of the later header.
    pub peaks: AncestorPeaks,
}

/// Consecutive leaves of a mountain range, with the peaks before the first. A proof needs one run per level at most.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AncestorRun {
    /// The peaks over all earlier leaves.
    pub start: AncestorPeaks,
    /// The digests of the headers.
    pub leaves: Vec<Digest>,
}

fn hash_children(left: &Digest, right: &Digest) -> Digest {
    Digest::compute(Domain::AncestorNode, &(left, right))
}

/// Returns the height of the peak above `leaf_index`, or `None` if it is out of range.
fn get_peak_height(leaf_index: u64, leaf_count: u64) -> Option<usize> {
    (leaf_index < leaf_count).then(|| (leaf_index ^ leaf_count).ilog2() as usize)
}

impl AncestorPeaks {
    /// Returns the value of `ancestors_root`.
    pub fn compute_root(&self) -> Digest {
        Digest::compute(Domain::AncestorRoot, self)
    }

    /// Returns whether these peaks are well formed, and `header` commits to them.
    pub fn matches_header(&self, header: &Header) -> bool {
        self.digests.len() == self.leaf_count.count_ones() as usize
            && header.commitments.is_some_and(|commitments| {
                self.leaf_count == commitments.ancestor_count
                    && self.compute_root() == commitments.ancestors_root
            })
    }

    /// Appends `leaf` to well-formed peaks.
    pub(crate) fn append_leaf(&mut self, leaf: Digest) {
        let merged_start =
            self.digests.len().saturating_sub(self.leaf_count.trailing_ones() as usize);
        let merged = self.digests.drain(merged_start..);
        let peak = merged.rfold(leaf, |node, left| hash_children(&left, &node));
        self.digests.push(peak);
        self.leaf_count = self.leaf_count.saturating_add(1);
    }
}

impl AncestorTree {
    /// Appends the digest of the next ancestor.
    pub fn append_leaf(&mut self, leaf: Digest) {
        let mut node = leaf;
        for level in &mut self.levels {
            level.push(node);
            if !level.len().is_multiple_of(2) {
                return;
            }
            node = hash_children(&level[level.len() - 2], &node);
        }
        self.levels.push(vec![node]);
    }

    /// Returns the proof of `leaf_index` for the header whose `ancestor_count` is `leaf_count`, or
    /// `None` if either is out of range.
    pub fn create_proof(&self, leaf_index: u64, leaf_count: u64) -> Option<AncestorProof> {
        let get_node = |height: usize, index: u64| {
            self.levels.get(height)?.get(usize::try_from(index).ok()?).copied()
        };
        let siblings = (0..get_peak_height(leaf_index, leaf_count)?)
            .map(|height| get_node(height, (leaf_index >> height) ^ 1))
            .collect::<Option<_>>()?;
        let digests = (0..64)
            .rev()
            .filter(|height| (leaf_count >> height) & 1 == 1)
            .map(|height| get_node(height, (leaf_count >> height) - 1))
            .collect::<Option<_>>()?;
        Some(AncestorProof { leaf_index, siblings, peaks: AncestorPeaks { leaf_count, digests } })
    }
}

impl AncestorRun {
    /// Returns the peaks before the leaf at `leaf_index`, and that leaf, if the run has it.
    pub fn find_leaf(&self, leaf_index: u64) -> Option<(AncestorPeaks, Digest)> {
        let offset = usize::try_from(leaf_index.checked_sub(self.start.leaf_count)?).ok()?;
        let (leaf, mut peaks) = (*self.leaves.get(offset)?, self.start.clone());
        self.leaves[..offset].iter().for_each(|&earlier| peaks.append_leaf(earlier));
        Some((peaks, leaf))
    }
}

impl AncestorProof {
    /// Returns the proof of `leaf_index` for the header whose `ancestor_count` is `leaf_count`. `find_leaf` is
    /// [`AncestorRun::find_leaf`] of the whole chain. Returns `None` if it lacks a leaf that the proof needs.
    pub fn from_leaves(
        leaf_index: u64,
        leaf_count: u64,
        mut find_leaf: impl FnMut(u64) -> Option<(AncestorPeaks, Digest)>,
    ) -> Option<Self> {
        let height = get_peak_height(leaf_index, leaf_count)?;
        let (mut peaks, last_leaf) = find_leaf(leaf_count - 1)?;
        peaks.append_leaf(last_leaf);
        let mut left_siblings = find_leaf(leaf_index)?.0.digests;
        let find_sibling = |level: usize| match (leaf_index >> level) & 1 {
            1 => left_siblings.pop(),
            // The last leaf of a subtree merges with the `level` lowest peaks before it.
            _ => {
                let (earlier, leaf) = find_leaf(leaf_index | ((2 << level) - 1))?;
                let merged = earlier.digests.iter().rev().take(level);
                Some(merged.fold(leaf, |node, left| hash_children(left, &node)))
            }
        };
        Some(Self {
            leaf_index,
            siblings: (0..height).map(find_sibling).collect::<Option<_>>()?,
            peaks,
        })
    }

    /// Returns whether the header with the digest `ancestor` is at `leaf_index` under `head`.
    pub fn verify(&self, ancestor: Digest, head: &Header) -> bool {
        let height = self.siblings.len();
        if get_peak_height(self.leaf_index, self.peaks.leaf_count) != Some(height)
            || !self.peaks.matches_header(head)
        {
            return false;
        }
        let mut node = ancestor;
        for (level, sibling) in self.siblings.iter().enumerate() {
            node = match (self.leaf_index >> level) & 1 {
                0 => hash_children(&node, sibling),
                _ => hash_children(sibling, &node),
            };
        }
        let peak_index = (self.peaks.leaf_count >> height >> 1).count_ones();
        self.peaks.digests.get(peak_index as usize) == Some(&node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_give_the_proofs_of_the_whole_tree() {
        let (mut tree, mut peaks) = (AncestorTree::default(), AncestorPeaks::default());
        let mut runs = Vec::new();
        for digests in Vec::from_iter((0..70).map(|byte| Digest([byte; 32]))).chunks(11) {
            runs.push(AncestorRun { start: peaks.clone(), leaves: digests.to_vec() });
            for &leaf in digests {
                tree.append_leaf(leaf);
                peaks.append_leaf(leaf);
            }
        }
        let find_leaf = |index| runs.iter().find_map(|run| run.find_leaf(index));
        for leaf_count in (0..72).chain([u64::MAX]) {
            for leaf_index in (0..72).chain([u64::MAX - 1, u64::MAX]) {
                let proof = AncestorProof::from_leaves(leaf_index, leaf_count, find_leaf);
                assert_eq!(proof, tree.create_proof(leaf_index, leaf_count));
            }
        }
    }
}
