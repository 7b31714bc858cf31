//! The paths of several leaves of one tree, without the nodes that those leaves determine.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{MerkleProof, hash_parent, hash_root};
use crate::Digest;
use crate::encoding::create_decode_error;

/// Writes `proofs`: at least one, all valid for one tree, in increasing order of their leaves.
pub(crate) fn write_multiproof(proofs: &[&MerkleProof], writer: &mut impl Write) -> io::Result<()> {
    let mut width = proofs[0].leaf_count;
    width.serialize(writer)?;
    if width > 1 {
        proofs.iter().try_for_each(|proof| proof.leaf_index.serialize(writer))?;
    }
    // The nodes of the current level that have a leaf below them, each with the rest of its path.
    let mut nodes: Vec<_> =
        proofs.iter().map(|proof| (proof.leaf_index, proof.siblings.iter())).collect();
    while width > 1 {
        for pair in nodes.chunk_by_mut(|left, right| left.0 / 2 == right.0 / 2) {
            if pair[0].0 ^ 1 < width {
                let sibling = pair[0].1.next().expect("a valid proof has every sibling");
                if pair.len() == 1 {
                    sibling.serialize(writer)?;
                }
            }
        }
        nodes.iter_mut().for_each(|node| node.0 /= 2);
        nodes.dedup_by_key(|node| node.0);
        width = width.div_ceil(2);
    }
    Ok(())
}

/// Reads the proofs of `leaves`, and returns them with the root that they lead to.
pub(crate) fn read_multiproof(
    leaves: impl IntoIterator<Item = Digest>,
    reader: &mut impl Read,
) -> io::Result<(Digest, Vec<MerkleProof>)> {
    let leaf_count = u16::deserialize_reader(reader)?;
    let height = (u16::BITS - leaf_count.saturating_sub(1).leading_zeros()) as usize;
    // Each node of the current level that has a leaf below it: its index, its digest and the number
    // of such leaves.
    let (mut nodes, mut proofs) = (Vec::new(), Vec::new());
    for leaf in leaves {
        let leaf_index = if leaf_count > 1 { u16::deserialize_reader(reader)? } else { 0 };
        nodes.push((leaf_index, leaf, 1));
        proofs.push(MerkleProof { leaf_index, leaf_count, siblings: Vec::with_capacity(height) });
    }
    if !nodes.is_sorted_by(|left, right| left.0 < right.0)
        || nodes.last().is_none_or(|last| last.0 >= leaf_count)
    {
        return Err(create_decode_error("the leaf indexes of a multiproof are invalid"));
    }
    let mut width = leaf_count;
    while width > 1 {
        let mut remaining_proofs = proofs.iter_mut();
        let mut add_sibling = |count, sibling: Option<Digest>| {
            remaining_proofs.by_ref().take(count).for_each(|proof| proof.siblings.extend(sibling));
        };
        let mut parents = Vec::with_capacity(nodes.len());
        for pair in nodes.chunk_by(|left, right| left.0 / 2 == right.0 / 2) {
            let (index, node, mut count) = pair[0];
            let sibling = match pair.get(1) {
                Some(right) => Some(right.1),
                None if index ^ 1 < width => Some(Digest::deserialize_reader(reader)?),
                None => None,
            };
            add_sibling(count, sibling);
            if let Some(right) = pair.get(1) {
                add_sibling(right.2, Some(node));
                count += right.2;
            }
            let parent = sibling.map_or(node, |sibling| hash_parent(index, &node, &sibling));
            parents.push((index / 2, parent, count));
        }
        (nodes, width) = (parents, width.div_ceil(2));
    }
    Ok((hash_root(leaf_count, &nodes[0].1), proofs))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Domain, MerkleTree};

    #[test]
    fn every_subset_of_leaves_round_trips() {
        for leaf_count in 1..=11_usize {
            let leaves: Vec<_> =
                (0..leaf_count).map(|index| Digest::compute(Domain::Header, &index)).collect();
            let tree = MerkleTree::new(leaves.clone());
            for mask in 1..1 << leaf_count {
                let indexes = (0..leaf_count).filter(|index| mask >> index & 1 == 1);
                let proofs: Vec<_> =
                    indexes.clone().map(|index| tree.create_proof(index)).collect();
                let mut bytes = Vec::new();
                write_multiproof(&proofs.iter().collect::<Vec<_>>(), &mut bytes).unwrap();
                if proofs.len() == leaf_count {
                    assert!(bytes.len() <= 2 + 2 * leaf_count, "all leaves need no sibling");
                }
                let mut input = bytes.as_slice();
                let decoded =
                    read_multiproof(indexes.map(|index| leaves[index]), &mut input).unwrap();
                assert_eq!(decoded, (tree.root(), proofs));
                assert!(input.is_empty());
            }
        }
    }
}
