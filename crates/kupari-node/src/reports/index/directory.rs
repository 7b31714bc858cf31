//! Which segments have an id, a text or a fingerprint, so that a lookup reads no other segment.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;

use super::Key;
use crate::storage::runs::{Coverage, RunSet, Runs, create_hashed_key};

/// Enough for a history of 64 TiB.
const SEGMENT_INDEX_BYTES: usize = 3;

/// The prefix of a hashed key, and 56 bits. Each collision costs the decoding of an entry, so with
/// the 38 bits of a posting a duplicate check would slow down as the history grows.
const RECORD_KEY_BYTES: usize = 8;

/// The result of a lookup of several keys in the first `segment_count` segments.
#[derive(Debug)]
pub(in crate::reports) struct KeysBySegment {
    segment_count: usize,
    keys: BTreeMap<usize, Vec<RangeInclusive<Key>>>,
}

impl KeysBySegment {
    /// Looks up `keys`, each of which is a single key, in the `runs` of `segment_count` segments.
    pub(super) fn find_keys(
        runs: &Runs,
        segment_count: usize,
        keys: &[RangeInclusive<Key>],
    ) -> io::Result<Self> {
        let mut result = Self { segment_count, keys: BTreeMap::new() };
        for key in keys {
            let hash = hash_key(*key.start());
            let record_key = &create_hashed_key(hash)[..RECORD_KEY_BYTES];
            for run in runs.iter().filter(|run| run.may_contain(hash)) {
                run.scan_range(record_key, record_key, |(_, value)| {
                    let segment_index =
                        value.iter().fold(0, |index, &byte| index << 8 | usize::from(byte));
                    result.keys.entry(segment_index).or_default().push(key.clone());
                    true
                })?;
            }
        }
        Ok(result)
    }

    /// Returns those of the looked-up `keys` that the segment at `segment_index` may have.
    pub fn select_keys<'a>(
        &'a self,
        segment_index: usize,
        keys: &'a [RangeInclusive<Key>],
    ) -> &'a [RangeInclusive<Key>] {
        match self.keys.get(&segment_index) {
            _ if segment_index >= self.segment_count => keys,
            selected => selected.map_or(&[], Vec::as_slice),
        }
    }
}

/// Mixes the bits of `key` into the highest 56 of the result.
fn hash_key(key: Key) -> u64 {
    key.0.wrapping_mul(0xd6e8_feb8_6659_fd93) & !0xff
}

/// Durably notes that the segment at `segment_index`, which has this `coverage`, has `keys`.
pub(super) fn add_segment(
    runs: &RunSet,
    coverage: Coverage,
    segment_index: usize,
    keys: impl Iterator<Item = Key>,
) -> io::Result<()> {
    let mut hashes = Vec::from_iter(keys.map(hash_key));
    hashes.sort_unstable();
    hashes.dedup();
    let value = &segment_index.to_be_bytes()[size_of::<usize>() - SEGMENT_INDEX_BYTES..];
    runs.add_run(coverage, hashes.len() as u64, |writer| {
        hashes.iter().try_for_each(|&hash| {
            writer.add_record((&create_hashed_key(hash)[..RECORD_KEY_BYTES], value))
        })
    })
}
