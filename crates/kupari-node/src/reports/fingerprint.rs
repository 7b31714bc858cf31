//! Hashes of the properties that the [duplicate rule](super::duplicate_rule) compares, and collections of them.

use std::collections::{HashMap, HashSet};
use std::io;
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use kupari_types::text::{PunctuationMask, normalize_text};
use smallvec::SmallVec;

use super::index::{Key, KeysBySegment};
use super::{IndexView, Row};

/// Two fingerprints match if their hashes are equal and their masks are compatible, unless they belong
/// to refunds of different payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Fingerprint {
    pub(super) hash: u64,
    mask: PunctuationMask,
    /// Derived from the refunded sequence number, or 0 if the payment is no refund.
    refund_tag: u32,
}

impl Fingerprint {
    pub(super) fn new(hash: u64, mask: PunctuationMask, refunded_sequence: Option<u64>) -> Self {
        let create_tag = |sequence| (sequence % u64::from(u32::MAX)) as u32 + 1;
        Self { hash, mask, refund_tag: refunded_sequence.map_or(0, create_tag) }
    }

    /// Returns the hash, which matching fingerprints share.
    pub fn get_hash(self) -> u64 {
        self.hash
    }

    fn is_match(self, other: Self) -> bool {
        let tags = [self.refund_tag, other.refund_tag];
        self.hash == other.hash
            && self.mask.is_compatible(other.mask)
            && (tags[0] == tags[1] || tags.contains(&0))
    }
}

/// Keeps the first value that is inserted for each fingerprint.
#[derive(Debug)]
pub struct FingerprintMap<T>(HashMap<u64, SmallVec<[MapEntry<T>; 1]>>);

/// The mask and the refund tag of a [`Fingerprint`], and its value.
type MapEntry<T> = (PunctuationMask, u32, T);

impl<T> Default for FingerprintMap<T> {
    fn default() -> Self {
        Self(HashMap::new())
    }
}

impl FromIterator<Fingerprint> for FingerprintMap<()> {
    fn from_iter<I: IntoIterator<Item = Fingerprint>>(fingerprints: I) -> Self {
        let fingerprints = fingerprints.into_iter();
        let mut map = Self(HashMap::with_capacity(fingerprints.size_hint().0));
        fingerprints.for_each(|fingerprint| map.insert(fingerprint, ()));
        map
    }
}

impl<T> FingerprintMap<T> {
    /// Returns whether the map has no value.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Inserts `value` unless `fingerprint` has one.
    pub fn insert(&mut self, fingerprint: Fingerprint, value: T) {
        let Fingerprint { hash, mask, refund_tag } = fingerprint;
        let entries = self.0.entry(hash).or_default();
        if entries.iter().all(|entry| (entry.0, entry.1) != (mask, refund_tag)) {
            entries.push((mask, refund_tag, value));
        }
    }

    /// Returns the first value whose fingerprint matches `fingerprint`.
    pub fn find_match(&self, fingerprint: Fingerprint) -> Option<&T> {
        self.0.get(&fingerprint.hash)?.iter().find_map(|&(mask, refund_tag, ref value)| {
            fingerprint.is_match(Fingerprint { mask, refund_tag, ..fingerprint }).then_some(value)
        })
    }
}

/// Like a [`FingerprintMap`] of positions that are inserted in increasing order, in a third of the memory.
pub(super) struct FingerprintTable {
    /// By hash.
    entries: Vec<TableEntry>,
    /// Where each of the equal ranges of hashes starts, and the last one ends. This saves the cache
    /// misses of a binary search.
    bucket_starts: Vec<usize>,
}

/// The fields of a [`Fingerprint`] and a position, without padding between them.
type TableEntry = (u64, PunctuationMask, u32, u32);

const ENTRIES_PER_BUCKET: usize = 8;
const MAX_USUAL_FINGERPRINTS_PER_ROW: usize = 16;

fn get_bucket(hash: u64, bucket_count: usize) -> usize {
    ((u128::from(hash) * bucket_count as u128) >> u64::BITS) as usize
}

impl FingerprintTable {
    /// `source` has the fingerprints of `row_count` rows.
    pub fn new(row_count: usize, source: impl Iterator<Item = (Fingerprint, usize)>) -> Self {
        // Unused capacity takes no memory, but growth takes twice the size during its copy.
        let mut entries = Vec::with_capacity(row_count * MAX_USUAL_FINGERPRINTS_PER_ROW);
        entries.extend(
            source.map(|(it, position)| (it.hash, it.mask, it.refund_tag, position as u32)),
        );
        entries.sort_unstable();
        entries.dedup_by_key(|&mut (hash, mask, refund_tag, _)| (hash, mask, refund_tag));
        let bucket_count = 1 + entries.len() / ENTRIES_PER_BUCKET;
        let mut bucket_starts = Vec::with_capacity(bucket_count + 1);
        for (index, &(hash, ..)) in entries.iter().enumerate() {
            bucket_starts.resize(get_bucket(hash, bucket_count) + 1, index);
        }
        bucket_starts.resize(bucket_count + 1, entries.len());
        Self { entries, bucket_starts }
    }

    /// Returns the lowest position whose fingerprint matches `fingerprint`.
    pub fn find_first_match(&self, fingerprint: Fingerprint) -> Option<usize> {
        let bucket = get_bucket(fingerprint.hash, self.bucket_starts.len() - 1);
        let entries = &self.entries[self.bucket_starts[bucket]..self.bucket_starts[bucket + 1]];
        let positions = entries.iter().filter_map(|&(hash, mask, refund_tag, position)| {
            fingerprint
                .is_match(Fingerprint { hash, mask, refund_tag })
                .then_some(position as usize)
        });
        positions.min()
    }
}

/// Selects the payments with any of several ids or fingerprints, in one pass over the index.
#[derive(Debug, Default)]
pub struct PaymentSelector {
    normalized_ids: HashSet<String>,
    fingerprints: FingerprintMap<()>,
    /// In increasing order.
    pub(super) key_ranges: Vec<RangeInclusive<Key>>,
    /// Found for the first page of the selector's one search.
    locations: OnceLock<Arc<KeysBySegment>>,
}

impl PaymentSelector {
    /// Selects the payments that have one of `normalized_ids`.
    pub fn from_ids(normalized_ids: HashSet<String>) -> Self {
        let key_ranges = sort_keys(normalized_ids.iter().map(|id| Key::from_id(id)).collect());
        Self { normalized_ids, key_ranges, ..Self::default() }
    }

    /// Selects the payments that match one of `fingerprints`.
    pub fn from_fingerprints(fingerprints: impl Iterator<Item = Fingerprint>) -> Self {
        let map = FingerprintMap::from_iter(fingerprints);
        let key_ranges = sort_keys(map.0.keys().copied().map(Key::from_fingerprint).collect());
        Self { fingerprints: map, key_ranges, ..Self::default() }
    }

    /// Returns whether it selects no payment.
    pub fn is_empty(&self) -> bool {
        self.key_ranges.is_empty()
    }

    /// Returns whether it selects the payments that have `fingerprint`.
    pub fn has_match(&self, fingerprint: Fingerprint) -> bool {
        self.fingerprints.find_match(fingerprint).is_some()
    }

    pub(super) fn locate_keys(&self, view: &IndexView) -> io::Result<Arc<KeysBySegment>> {
        let locations = match self.locations.get() {
            Some(locations) => locations.clone(),
            None => view.locate_keys(&self.key_ranges)?.into(),
        };
        Ok(self.locations.get_or_init(|| locations).clone())
    }

    pub(super) fn matches(&self, row: &Row<'_>) -> bool {
        if self.normalized_ids.is_empty() {
            return row.list_fingerprints().into_iter().any(|recorded| self.has_match(recorded));
        }
        (row.remittance.as_ref()).is_some_and(|remittance| {
            self.normalized_ids.contains(&*normalize_text(&remittance.id))
        })
    }
}

fn sort_keys(mut keys: Vec<Key>) -> Vec<RangeInclusive<Key>> {
    keys.sort_unstable_by_key(|key| key.get_posting_order());
    keys.dedup();
    keys.into_iter().map(|key| key..=key).collect()
}
