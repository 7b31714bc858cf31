//! A node's disk, which loses whatever was not synced when the node crashes.

use std::collections::VecDeque;

use kupari_protocol::WitnessTable;
use kupari_protocol::history::MemoryHistory;
use kupari_replication::{Payload, StoredLog, Write};
use kupari_types::encoding::encode;
use kupari_types::{AccountId, Header};
use memchr::memmem;

/// The durable contents of a disk. A clone is a backup.
#[derive(Clone, Default)]
pub(crate) struct DiskImage {
    pub log: StoredLog,
    pub history: MemoryHistory,
    pub witness_table: WitnessTable,
}

#[derive(Default)]
pub(crate) struct Disk {
    pub durable: DiskImage,
    /// Oldest first. A `Write::Replace` carries the history, which it syncs.
    unsynced: VecDeque<(Write, Option<MemoryHistory>)>,
}

impl Disk {
    pub fn push_write(&mut self, write: Write, history: &MemoryHistory) {
        let history = matches!(write, Write::Replace { .. }).then(|| history.clone());
        self.unsynced.push_back((write, history));
    }

    pub fn get_unsynced_count(&self) -> usize {
        self.unsynced.len()
    }

    /// Makes the oldest `count` writes durable.
    pub fn sync_writes(&mut self, count: usize) {
        for (write, history) in self.unsynced.drain(..count) {
            self.durable.log.apply(write);
            if let Some(history) = history {
                self.durable.history = history;
            }
        }
    }

    /// Keeps the oldest `surviving_count` unsynced writes and loses the others.
    pub fn crash(&mut self, surviving_count: usize) {
        self.sync_writes(surviving_count);
        self.unsynced.clear();
    }

    /// Iterates over the durable entries and the snapshot, latest first. Searching these raw bytes
    /// keeps a check independent of the code under test.
    fn iter_payloads(&self) -> impl Iterator<Item = &[u8]> {
        let log = &self.durable.log;
        let entries = log.entries.iter().rev().filter_map(|entry| match &entry.payload {
            Payload::Data(bytes) => Some(bytes),
            Payload::BeginTerm { .. } => None,
        });
        entries.chain(log.snapshot.iter().map(|snapshot| &snapshot.state)).map(|bytes| &bytes[..])
    }

    /// Returns whether the durable log has any of `patterns`.
    pub fn contains_any(&self, patterns: &[&[u8]]) -> bool {
        let finders: Vec<_> = patterns.iter().map(memmem::Finder::new).collect();
        self.iter_payloads().any(|bytes| finders.iter().any(|finder| finder.find(bytes).is_some()))
    }

    /// Iterates over the durable headers of `payer` at `index`, whose encodings start with the
    /// version marker and these two.
    pub fn iter_headers(&self, payer: AccountId, index: u64) -> impl Iterator<Item = Header> + '_ {
        let finder = memmem::Finder::new(&encode(&(0xFFFE_u16, payer.0, index))).into_owned();
        self.iter_payloads().flat_map(move |bytes| {
            let decode_at = |offset| borsh::BorshDeserialize::deserialize(&mut &bytes[offset..]);
            let mut headers = Vec::new();
            let mut start = 0;
            // Matches may overlap, which `find_iter` would miss.
            while let Some(offset) = finder.find(&bytes[start..]) {
                headers.extend(decode_at(start + offset).ok());
                start += offset + 1;
            }
            headers
        })
    }
}
