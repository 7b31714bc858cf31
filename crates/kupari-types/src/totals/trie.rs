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
///
/// Every member updates most leaves of a busy payer in each bundle, and finds them outside the processor's cache. So
/// a node is one allocation, and its digest is in its parent.
#[derive(Clone, Debug, Default)]
pub(super) struct TotalsTrie {
    /// Computed on first use. A follower takes the roots from its log, and so never needs it.
    digest: OnceLock<Digest>,
    node: Node,
}

#[derive(Clone, Debug, Default)]
enum Node {
    #[default]
    Empty,
    Leaf(Arc<[EncodedPair]>),
    Branch(Arc<[TotalsTrie; 4]>),
}

/// The [path](get_path) of a payee, and an amount that becomes its new total.
type Change<'a> = (u32, &'a mut u64);

/// Only 64 ids share their low 26 bits, so the `depth` of a branch is at most 12.
fn get_child_index(path: u32, depth: u32) -> usize {
    (path >> (30 - 2 * depth)) as usize % 4
}

/// In this order, the changes under each node are adjacent, and their children in order.
fn sort_changes(pairs: &mut [Pair]) -> Vec<Change<'_>> {
    let mut changes =
        Vec::from_iter(pairs.iter_mut().map(|(payee, amount)| (get_path(payee.0), amount)));
    changes.sort_unstable_by_key(|&(path, _)| path);
    changes
}

impl TotalsTrie {
    fn from_node(node: Node) -> Self {
        Self { digest: OnceLock::new(), node }
    }

    /// Returns the trie of `pairs`, whose payees are distinct.
    pub fn from_pairs(mut pairs: Vec<Pair>) -> Self {
        Self::default().add_amounts(&mut pairs).expect("each total is a single amount")
    }

    /// Returns the value of `totals_root`.
    pub fn root(&self) -> Digest {
        *self.digest.get_or_init(|| match &self.node {
            Node::Empty => Digest::default(),
            Node::Leaf(pairs) => {
                let value = (pairs.len() as u32, UnprefixedBytes(pairs.as_flattened()));
                Digest::compute(Domain::TotalsLeaf, &value)
            }
            Node::Branch(children) => {
                Digest::compute(Domain::TotalsBranch, &children.each_ref().map(Self::root))
            }
        })
    }

    /// Returns the total of `payee`, or 0.
    pub fn get_total(&self, payee: AccountId) -> u64 {
        let (mut node, mut digits) = (&self.node, payee.0);
        while let Node::Branch(children) = node {
            (node, digits) = (&children[digits as usize % 4].node, digits / 4);
        }
        let Node::Leaf(pairs) = node else { return 0 };
        find_payee(pairs, payee).map_or(0, |index| decode_pair(&pairs[index]).1)
    }

    /// Calls `visit` with every payee and its total, in no particular order.
    pub fn visit_pairs(&self, visit: &mut impl FnMut(Pair)) {
        match &self.node {
            Node::Empty => {}
            Node::Leaf(pairs) => pairs.iter().map(decode_pair).for_each(visit),
            Node::Branch(children) => children.iter().for_each(|child| child.visit_pairs(visit)),
        }
    }

    /// Returns a trie with the amounts of `pairs` added, whose payees are distinct, and replaces each amount by its
    /// new total. Returns `None` if one would exceed `u64::MAX`.
    pub fn add_amounts(&self, pairs: &mut [Pair]) -> Option<Self> {
        self.update_subtree(&mut sort_changes(pairs), 0)
    }

    fn update_subtree(&self, changes: &mut [Change<'_>], depth: u32) -> Option<Self> {
        let old_pairs = match &self.node {
            _ if changes.is_empty() => return Some(self.clone()),
            Node::Branch(children) => return Self::create_branch(children, changes, depth),
            Node::Leaf(pairs) => &pairs[..],
            Node::Empty => &[],
        };
        // The copy comes first. A binary search of a leaf outside the cache would wait for one line after another.
        let mut buffer = [EncodedPair::default(); MAX_LEAF_PAIRS];
        buffer[..old_pairs.len()].copy_from_slice(old_pairs);
        let (mut length, mut further_pairs) = (old_pairs.len(), Vec::new());
        for (path, amount) in changes {
            let payee = AccountId(get_path(*path));
            match find_payee(old_pairs, payee) {
                Some(index) => {
                    **amount = decode_pair(&old_pairs[index]).1.checked_add(**amount)?;
                    buffer[index] = encode_pair((payee, **amount));
                }
                None if **amount == 0 => {}
                None if length == MAX_LEAF_PAIRS => further_pairs.push((payee, **amount)),
                None => (buffer[length], length) = (encode_pair((payee, **amount)), length + 1),
            }
        }
        let pairs = &mut buffer[..length];
        if !further_pairs.is_empty() {
            further_pairs.extend(pairs.iter().map(decode_pair));
            let changes = &mut sort_changes(&mut further_pairs);
            return Self::create_branch(&Default::default(), changes, depth);
        }
        if length > old_pairs.len() {
            pairs.sort_by_key(|pair| decode_pair(pair).0);
        }
        Some(Self::from_node(if length == 0 {
            Node::Empty
        } else {
            Node::Leaf(Arc::from(&*pairs))
        }))
    }

    fn create_branch(
        old_children: &[Self; 4],
        mut changes: &mut [Change<'_>],
        depth: u32,
    ) -> Option<Self> {
        let mut update_child = |index: usize| {
            let count = changes.partition_point(|&(path, _)| get_child_index(path, depth) == index);
            old_children[index].update_subtree(changes.split_off_mut(..count)?, depth + 1)
        };
        let children = [update_child(0)?, update_child(1)?, update_child(2)?, update_child(3)?];
        Some(Self::from_node(Node::Branch(children.into())))
    }
}

/// Returns the child indexes on the path to the payee `id`, with the root's in the highest two bits. It is its own inverse.
fn get_path(id: u32) -> u32 {
    let reversed = id.reverse_bits();
    (reversed & 0x5555_5555) << 1 | (reversed >> 1) & 0x5555_5555
}

struct UnprefixedBytes<'a>(&'a [u8]);

impl BorshSerialize for UnprefixedBytes<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.0)
    }
}
