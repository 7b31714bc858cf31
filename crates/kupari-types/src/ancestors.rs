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

impl AncestorProof {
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
