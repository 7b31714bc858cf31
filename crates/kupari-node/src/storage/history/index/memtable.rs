//! The index of the latest entries, in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use hashbrown::HashTable;
use kupari_protocol::history::{HistoryBody, HistoryEntry, HistoryPosition, IdState};
use kupari_types::encoding::encode;

use super::block::{BLOCK_PAYMENT_COUNT, create_blocks};
use super::keys::{
    Fingerprinter, IdLocation, create_block_key, create_boundary_key, create_entry_key,
    encode_position,
};
use crate::storage::runs::{Coverage, RunSet, create_hashed_key};

pub(super) struct Memtable {
    pub coverage: Coverage,
    /// Every position of each boundary key and entry key.
    positions: BTreeSet<(Vec<u8>, HistoryPosition)>,
    /// Each fingerprint is its own hash.
    ids: HashTable<(u64, IdLocation)>,
    /// The entries that have ids, by offset.
    entries: BTreeMap<u64, EntryWithIds>,
}

struct EntryWithIds {
    start: HistoryPosition,
    entry: Arc<HistoryEntry>,
    encoded: Vec<u8>,
}

impl Memtable {
    pub fn new(start: HistoryPosition, seed: u64) -> Self {
        let (positions, ids, entries) = Default::default();
        Self { coverage: Coverage { start, end: start, seed }, positions, ids, entries }
    }

    pub fn get_key_count(&self) -> usize {
        self.positions.len() + self.ids.len()
    }

    /// Adds `entry`, which has the encoding `encoded`, and ends at `next`.
    pub fn add_entry(
        &mut self,
        fingerprinter: Fingerprinter,
        entry: &Arc<HistoryEntry>,
        encoded: Vec<u8>,
        next: HistoryPosition,
    ) {
        let start = std::mem::replace(&mut self.coverage.end, next);
        self.positions
            .extend(entry.get_ordered_keys().iter().map(|key| (create_entry_key(key), start)));
        self.positions.insert((create_boundary_key(next.offset), next));
        let (id_count, is_cancellation) =
            (self.ids.len(), entry.get_id_state() == IdState::Cancelled);
        entry.visit_id_keys(|id_index, key| {
            let fingerprint = fingerprinter.compute_fingerprint(key);
            let location = IdLocation { entry_offset: start.offset, id_index, is_cancellation };
            self.ids.insert_unique(fingerprint, (fingerprint, location), |&(fingerprint, _)| {
                fingerprint
            });
        });
        if self.ids.len() > id_count {
            self.entries
                .insert(start.offset, EntryWithIds { start, entry: entry.clone(), encoded });
        }
    }

    pub fn iter_id_locations(&self, fingerprint: u64) -> impl Iterator<Item = IdLocation> {
        let matches =
            self.ids.iter_hash(fingerprint).filter(move |(other, _)| *other == fingerprint);
        matches.map(|&(_, location)| location)
    }

    /// Returns the entry at `offset` and its start, if it has ids.
    pub fn get_entry(&self, offset: u64) -> Option<(HistoryPosition, Arc<HistoryEntry>)> {
        self.entries.get(&offset).map(|stored| (stored.start, stored.entry.clone()))
    }

    pub fn iter_range<'a>(
        &'a self,
        first: &[u8],
        last: &'a [u8],
    ) -> impl Iterator<Item = (&'a [u8], HistoryPosition)> + use<'a> {
        let items = self.positions.range((first.to_vec(), HistoryPosition::default())..);
        items
            .map(|(key, position)| (key.as_slice(), *position))
            .take_while(move |&(key, _)| key <= last)
    }

    /// Adds a run with the same keys to `runs`. Blocks.
    pub fn write_run(&self, runs: &RunSet) -> io::Result<()> {
        let positions = self.positions.iter();
        let mut records = Vec::from_iter(
            positions.map(|(key, position)| (key.clone(), encode_position(*position).to_vec())),
        );
        for EntryWithIds { start, entry, encoded } in self.entries.values() {
            if let HistoryBody::Sent(batch) = &entry.body
                && batch.payments.len() > BLOCK_PAYMENT_COUNT as usize
            {
                let blocks = (0..).zip(create_blocks(*start, batch, encoded)?);
                records.extend(blocks.map(|(number, block)| {
                    (create_block_key(start.offset, number), encode(&block))
                }));
            }
        }
        records.sort();
        let mut ids = Vec::from_iter(self.ids.iter().copied());
        ids.sort_unstable();
        runs.add_run(self.coverage, ids.len() as u64, |writer| {
            records.iter().try_for_each(|(key, value)| writer.add_record((key, value)))?;
            ids.iter().try_for_each(|(fingerprint, location)| {
                writer.add_record((&create_hashed_key(*fingerprint), &location.encode_value()))
            })
        })
    }
}
