//! A persistent map by light account, in which clones, comparisons and hashing cost only what changed.

use std::io::{self, Read, Write};
use std::sync::{Arc, OnceLock};
use std::{array, fmt};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{create_decode_error, decode_varint, encode_varint};
use crate::{AccountId, Digest, Domain, MAX_LIGHT_ACCOUNT_COUNT};

const LEVEL_BITS: u32 = 5;
const FAN_OUT: usize = 1 << LEVEL_BITS;
/// The number of bits of a light index below those that select a child of the root.
const ROOT_SHIFT: u32 = MAX_LIGHT_ACCOUNT_COUNT.ilog2() - LEVEL_BITS;

/// A radix trie by [`AccountId::light_index`]. A clone shares all nodes with the original, and a write
/// copies the shared nodes on one path.
pub struct LightMap<T>(Subtree<T>);

type Subtree<T> = Option<Arc<Node<T>>>;

#[derive(Clone)]
struct Node<T> {
    /// Both caches are filled on first use, and cleared by a write.
    digest: OnceLock<Digest>,
    max_version: OnceLock<u64>,
    contents: Contents<T>,
}

#[derive(Clone)]
#[allow(clippy::large_enum_variant, reason = "a box would add a load to each level of a lookup")]
enum Contents<T> {
    Leaf(Box<[Option<T>; FAN_OUT]>),
    Branch([Subtree<T>; FAN_OUT]),
}

/// A value that records when it last changed.
pub trait Versioned {
    /// Returns a number that grows with each change.
    fn version(&self) -> u64;
}

fn get_slot(index: usize, shift: u32) -> usize {
    (index >> shift) % FAN_OUT
}

impl<T> Node<T> {
    fn new(shift: u32) -> Self {
        let contents = match shift {
            0 => Contents::Leaf(Box::new(array::from_fn(|_| None))),
            _ => Contents::Branch(array::from_fn(|_| None)),
        };
        Self { digest: OnceLock::new(), max_version: OnceLock::new(), contents }
    }

    fn get_child(&self, slot: usize) -> Option<&Self> {
        match &self.contents {
            Contents::Branch(children) => children[slot].as_deref(),
            Contents::Leaf(_) => None,
        }
    }

    fn get_value(&self, slot: usize) -> Option<&T> {
        match &self.contents {
            Contents::Leaf(values) => values[slot].as_ref(),
            Contents::Branch(_) => None,
        }
    }

    fn iter_children(&self) -> impl Iterator<Item = &Self> {
        (0..FAN_OUT).filter_map(|slot| self.get_child(slot))
    }

    fn iter_values(&self) -> impl Iterator<Item = &T> {
        (0..FAN_OUT).filter_map(|slot| self.get_value(slot))
    }

    fn compute_digest(&self) -> Digest
    where
        T: BorshSerialize,
    {
        *self.digest.get_or_init(|| match &self.contents {
            Contents::Leaf(values) => Digest::compute(Domain::LightLeaf, values),
            Contents::Branch(children) => {
                let digests = children.each_ref().map(|it| it.as_deref().map(Self::compute_digest));
                Digest::compute(Domain::LightBranch, &digests)
            }
        })
    }

    fn get_max_version(&self) -> u64
    where
        T: Versioned,
    {
        *self.max_version.get_or_init(|| {
            let versions = self.iter_children().map(Self::get_max_version);
            versions.chain(self.iter_values().map(T::version)).max().unwrap_or(0)
        })
    }
}

/// The nodes at one position of two tries.
type NodePair<'a, T> = [Option<&'a Node<T>>; 2];

/// Iterates in increasing order over the ids with a value in one of `roots`, with both values. It skips
/// each subtree whose nodes fail `is_selected`.
fn iter_pairs<'a, T>(
    roots: NodePair<'a, T>,
    is_selected: impl Fn(NodePair<'a, T>, usize, u32) -> bool + Clone,
) -> impl Iterator<Item = (AccountId, [Option<&'a T>; 2])> + Clone {
    let mut stack = vec![(roots, 0, ROOT_SHIFT)];
    let leaves = std::iter::from_fn(move || {
        loop {
            let (nodes, first_index, shift) = stack.pop()?;
            if nodes.iter().all(Option::is_none) || !is_selected(nodes, first_index, shift) {
                continue;
            }
            if shift == 0 {
                return Some((nodes, first_index));
            }
            stack.extend((0..FAN_OUT).rev().map(|slot| {
                let children = nodes.map(|node| node?.get_child(slot));
                (children, first_index + (slot << shift), shift - LEVEL_BITS)
            }));
        }
    });
    leaves.flat_map(|(nodes, first_index)| {
        (0..FAN_OUT).filter_map(move |slot| {
            let values = nodes.map(|node| node?.get_value(slot));
            let account = AccountId::from_light_index(first_index + slot);
            values.iter().any(Option::is_some).then_some((account, values))
        })
    })
}

impl<T> LightMap<T> {
    /// Returns whether no value was ever inserted.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Returns the value of `account`, which may be any id.
    pub fn get(&self, account: AccountId) -> Option<&T> {
        let (index, mut node, mut shift) = (account.light_index()?, self.0.as_deref()?, ROOT_SHIFT);
        while shift > 0 {
            (node, shift) = (node.get_child(get_slot(index, shift))?, shift - LEVEL_BITS);
        }
        node.get_value(get_slot(index, 0))
    }

    /// Returns the slot of `account` for writing.
    ///
    /// # Panics
    ///
    /// Panics unless `account` [is light](AccountId::is_light).
    pub fn get_slot_mut(&mut self, account: AccountId) -> &mut Option<T>
    where
        T: Clone,
    {
        let index = account.light_index().expect("the id is a light account's");
        let (mut subtree, mut shift) = (&mut self.0, ROOT_SHIFT);
        loop {
            let node = Arc::make_mut(subtree.get_or_insert_with(|| Arc::new(Node::new(shift))));
            (node.digest, node.max_version) = Default::default();
            match &mut node.contents {
                Contents::Leaf(values) => return &mut values[get_slot(index, 0)],
                Contents::Branch(children) => subtree = &mut children[get_slot(index, shift)],
            }
            shift -= LEVEL_BITS;
        }
    }

    /// Iterates in increasing order of ids.
    pub fn iter(&self) -> impl Iterator<Item = (AccountId, &T)> + Clone {
        self.iter_from(AccountId::FIRST_LIGHT)
    }

    /// Like [`LightMap::iter`], without the ids below `first`.
    pub fn iter_from(&self, first: AccountId) -> impl Iterator<Item = (AccountId, &T)> + Clone {
        let min_index = first.0.saturating_sub(AccountId::FIRST_LIGHT.0) as usize;
        let is_selected = move |_, first_index, shift| first_index + (FAN_OUT << shift) > min_index;
        iter_pairs([self.0.as_deref(), None], is_selected).filter_map(
            move |(account, [value, _])| Some((account, value.filter(|_| account >= first)?)),
        )
    }

    /// Iterates over the values of this map and of `other` in the nodes that they do not share, in
    /// increasing order of ids. The two values may still be equal.
    pub fn iter_unshared<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl Iterator<Item = (AccountId, [Option<&'a T>; 2])> + Clone {
        let is_unshared = |[left, right]: NodePair<'a, T>, _, _| {
            left.map(std::ptr::from_ref) != right.map(std::ptr::from_ref)
        };
        iter_pairs([self.0.as_deref(), other.0.as_deref()], is_unshared)
    }

    /// Iterates over the values whose version exceeds `version`, in increasing order of ids.
    pub fn iter_newer(&self, version: u64) -> impl Iterator<Item = (AccountId, &T)> + Clone
    where
        T: Versioned,
    {
        let is_newer = move |[node, _]: NodePair<'_, T>, _, _| {
            node.is_some_and(|node| node.get_max_version() > version)
        };
        iter_pairs([self.0.as_deref(), None], is_newer).filter_map(move |(account, [value, _])| {
            Some((account, value.filter(|value| value.version() > version)?))
        })
    }

    /// Returns the Merkle root. It depends only on the contents, unless a slot has been emptied.
    pub fn compute_digest(&self) -> Digest
    where
        T: BorshSerialize,
    {
        self.0.as_deref().map(Node::compute_digest).unwrap_or_default()
    }
}

impl<T> Default for LightMap<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T> Clone for LightMap<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T: PartialEq> PartialEq for LightMap<T> {
    fn eq(&self, other: &Self) -> bool {
        self.iter_unshared(other).all(|(_, [left, right])| left == right)
    }
}

impl<T: Eq> Eq for LightMap<T> {}

impl<T: fmt::Debug> fmt::Debug for LightMap<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.iter()).finish()
    }
}

/// # Panics
///
/// Panics unless every id [is light](AccountId::is_light).
impl<T: Clone> Extend<(AccountId, T)> for LightMap<T> {
    fn extend<I: IntoIterator<Item = (AccountId, T)>>(&mut self, items: I) {
        items.into_iter().for_each(|(account, value)| *self.get_slot_mut(account) = Some(value));
    }
}

impl<T: Clone> FromIterator<(AccountId, T)> for LightMap<T> {
    fn from_iter<I: IntoIterator<Item = (AccountId, T)>>(items: I) -> Self {
        let mut map = Self::default();
        map.extend(items);
        map
    }
}

/// Writes each value after the LEB128 distance of its id from the previous one, and then a 0.
pub(crate) fn write_items<'a, T: BorshSerialize + 'a>(
    items: impl Iterator<Item = (AccountId, &'a T)>,
    writer: &mut impl Write,
) -> io::Result<()> {
    let mut previous_id = AccountId::FIRST_LIGHT.0 - 1;
    for (account, value) in items {
        encode_varint(&(account.0 - std::mem::replace(&mut previous_id, account.0)), writer)?;
        value.serialize(writer)?;
    }
    0_u8.serialize(writer)
}

impl<T: BorshSerialize> BorshSerialize for LightMap<T> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        write_items(self.iter(), writer)
    }
}

impl<T: BorshDeserialize + Clone> BorshDeserialize for LightMap<T> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (mut map, mut account) = (Self::default(), AccountId(AccountId::FIRST_LIGHT.0 - 1));
        while let distance @ 1.. = decode_varint::<u32>(reader)? {
            account = AccountId(account.0.saturating_add(distance));
            if !account.is_light() {
                return Err(create_decode_error("an id exceeds MAX_LIGHT_ACCOUNT_COUNT"));
            }
            *map.get_slot_mut(account) = Some(T::deserialize_reader(reader)?);
        }
        Ok(map)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::encoding::{decode, encode};

    impl Versioned for u64 {
        fn version(&self) -> u64 {
            *self
        }
    }

    #[test]
    fn map_agrees_with_a_btree_and_leaves_its_clones_unchanged() {
        let mut rng = StdRng::seed_from_u64(1);
        let (mut map, mut model) = (LightMap::<u64>::default(), BTreeMap::new());
        for version in 1..=200 {
            let (earlier, earlier_digest) = (map.clone(), map.compute_digest());
            let max_index = [40, 2_000, MAX_LIGHT_ACCOUNT_COUNT][version as usize % 3];
            let draw_change =
                |_| (AccountId::from_light_index(rng.random_range(0..max_index)), version);
            let changes = BTreeMap::from_iter((0..5).map(draw_change));
            map.extend(changes.clone());
            model.extend(changes.clone());

            assert!(map.iter().eq(model.iter().map(|(&account, value)| (account, value))));
            assert!(map.iter_newer(version - 1).map(|(it, _)| it).eq(changes.keys().copied()));
            let unshared = Vec::from_iter(map.iter_unshared(&earlier));
            assert!(unshared.len() <= changes.len() * FAN_OUT);
            let changed = unshared.iter().filter(|(_, [new, old])| new != old);
            assert!(changed.map(|(account, _)| account).eq(changes.keys()));
            let &first = changes.keys().next().unwrap();
            assert!(
                map.iter_from(first).map(|(it, _)| it).eq(model.range(first..).map(|(&it, _)| it))
            );

            let decoded: LightMap<u64> = decode(&encode(&map)).unwrap();
            assert_eq!((&decoded, decoded.compute_digest()), (&map, map.compute_digest()));
            assert_ne!(map.compute_digest(), earlier_digest);
            assert_eq!(
                LightMap::from_iter(earlier.iter().map(|(it, &value)| (it, value)))
                    .compute_digest(),
                earlier_digest
            );
        }
        assert_eq!([0, u32::MAX].map(|id| map.get(AccountId(id))), [None; 2]);
    }

    #[test]
    fn id_beyond_the_limit_is_not_decoded() {
        assert!(decode::<LightMap<u8>>(&[0x80, 0x80, 0x40, 7, 0]).is_ok());
        assert!(decode::<LightMap<u8>>(&[0x81, 0x80, 0x40, 7, 0]).is_err());
    }
}
