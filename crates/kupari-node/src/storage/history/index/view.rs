//! Lookups in the index, from any thread.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, RwLock, RwLockReadGuard};

use kupari_protocol::history::{HistoryEntry, HistoryPosition, IdKey};
use kupari_types::encoding::decode;
use smallvec::SmallVec;

use super::block::{BLOCK_PAYMENT_COUNT, PaymentBlock};
use super::keys::{
    Fingerprinter, IdLocation, create_block_key, create_boundary_key, create_entry_key,
    decode_position,
};
use super::memtable::Memtable;
use crate::storage::runs::{Run, Runs, create_hashed_key};

/// The runs and memtables of one instant. The last memtable may still grow.
#[derive(Clone)]
pub(in crate::storage::history) struct IndexView {
    pub(super) fingerprinter: Fingerprinter,
    pub(super) runs: Runs,
    /// Oldest first. They cover at least what follows `runs`.
    pub(super) memtables: Vec<Arc<RwLock<Memtable>>>,
}

pub(super) fn read_memtable(memtable: &RwLock<Memtable>) -> RwLockReadGuard<'_, Memtable> {
    memtable.read().expect("no code panics while it holds a memtable")
}

impl IndexView {
    fn iter_memtables(&self) -> impl Iterator<Item = RwLockReadGuard<'_, Memtable>> {
        self.memtables.iter().map(|memtable| read_memtable(memtable))
    }

    /// Returns the runs that have entries which start in `offsets`, and may have `fingerprint`.
    fn select_runs(&self, fingerprint: u64, offsets: &Range<u64>) -> SmallVec<[&Run; 2]> {
        let end_offset = offsets.end.min(read_memtable(&self.memtables[0]).coverage.start.offset);
        let overlapping = self.runs.iter().filter(|run| {
            let coverage = run.get_coverage();
            coverage.start.offset.max(offsets.start) < coverage.end.offset.min(end_offset)
        });
        overlapping.filter(|run| run.may_contain(fingerprint)).map(Arc::as_ref).collect()
    }

    /// Returns whether a lookup of `key` among the entries that start in `offsets` may read the disk.
    pub fn needs_disk(&self, key: IdKey<'_>, offsets: Range<u64>) -> bool {
        !self.select_runs(self.fingerprinter.compute_fingerprint(key), &offsets).is_empty()
    }

    /// Returns where `key` may be among the entries that start in `offsets`, latest first.
    pub fn find_id_locations(
        &self,
        key: IdKey<'_>,
        offsets: Range<u64>,
    ) -> io::Result<Vec<IdLocation>> {
        let (fingerprint, mut locations) =
            (self.fingerprinter.compute_fingerprint(key), Vec::new());
        let runs = self.select_runs(fingerprint, &offsets);
        self.iter_memtables()
            .for_each(|memtable| locations.extend(memtable.iter_id_locations(fingerprint)));
        let record_key = create_hashed_key(fingerprint);
        for run in runs {
            run.scan_range(&record_key, &record_key, |(_, value)| {
                locations.extend(IdLocation::decode_value(value));
                true
            })?;
        }
        locations.retain(|location| offsets.contains(&location.entry_offset));
        locations.sort_unstable_by(|first, second| second.cmp(first));
        Ok(locations)
    }

    /// Returns the entry of `location` and its start, if a memtable has it.
    pub fn get_entry(&self, location: IdLocation) -> Option<(HistoryPosition, Arc<HistoryEntry>)> {
        self.iter_memtables().find_map(|memtable| memtable.get_entry(location.entry_offset))
    }

    /// Returns the value of `key` in the run that covers the byte of the history at `offset`.
    fn find_value(&self, offset: u64, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let mut result = None;
        if let Some(run) = self.runs.iter().find(|run| offset < run.get_coverage().end.offset) {
            run.scan_range(key, key, |(_, value)| result.replace(value.to_vec()).is_some())?;
        }
        Ok(result)
    }

    pub fn find_block(&self, location: IdLocation) -> io::Result<Option<PaymentBlock>> {
        let key = create_block_key(location.entry_offset, location.id_index / BLOCK_PAYMENT_COUNT);
        self.find_value(location.entry_offset, &key)?.map(|value| decode(&value)).transpose()
    }

    /// Returns the boundary of the indexed history at `offset`, if there is one.
    pub fn find_boundary(&self, offset: u64) -> io::Result<Option<HistoryPosition>> {
        let Some(last_offset) = offset.checked_sub(1) else {
            return Ok(Some(HistoryPosition::default()));
        };
        let key = create_boundary_key(offset);
        for memtable in self.iter_memtables() {
            if (memtable.coverage.start.offset..memtable.coverage.end.offset).contains(&last_offset)
            {
                return Ok(memtable.iter_range(&key, &key).next().map(|(_, position)| position));
            }
        }
        Ok(self.find_value(last_offset, &key)?.and_then(|value| decode_position(&value)))
    }

    pub fn has_boundary(&self, position: HistoryPosition) -> io::Result<bool> {
        Ok(self.find_boundary(position.offset)? == Some(position))
    }

    /// Returns the latest position before `end` of the first `limit` ordered keys in `first..=last`.
    pub fn find_range(
        &self,
        first: &[u8],
        last: &[u8],
        limit: usize,
        end: HistoryPosition,
    ) -> io::Result<Vec<HistoryPosition>> {
        let (first, last) = (create_entry_key(first), create_entry_key(last));
        let mut matches: BTreeMap<Vec<u8>, HistoryPosition> = BTreeMap::new();
        // Returns false once the rest of a sorted source cannot be among the first `limit` keys.
        let mut add_match = |key: &[u8], position: HistoryPosition| {
            if position.offset < end.offset {
                let latest = matches.entry(key.to_vec()).or_insert(position);
                *latest = position.max(*latest);
            }
            if matches.len() > limit {
                matches.pop_last();
            }
            matches.len() < limit
                || matches.last_key_value().is_some_and(|(last, _)| key <= last.as_slice())
        };
        for memtable in self.iter_memtables() {
            memtable.iter_range(&first, &last).all(|(key, position)| add_match(key, position));
        }
        for run in self.runs.iter() {
            run.scan_range(&first, &last, |(key, value)| {
                decode_position(value).is_none_or(|position| add_match(key, position))
            })?;
        }
        Ok(matches.into_values().collect())
    }
}
