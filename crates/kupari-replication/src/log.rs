//! The end of the log in memory, and how much of it is on disk.

use std::collections::VecDeque;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Entry, Payload, Position, Snapshot, StoredLog, Write};

/// Applied entries stay in memory up to this size, for followers that lag briefly.
const TAIL_BYTES: u64 = 1 << 20;
/// The limit on the same tail while a follower is known to need more of it, besides `install_bytes`.
const MAX_TAIL_BYTES: u64 = 32 << 20;
/// Added to each payload when sizing the tail and messages, so that tiny entries are bounded too.
const ENTRY_OVERHEAD_BYTES: u64 = 64;

#[derive(Debug)]
struct Slot {
    entry: Entry,
    /// The total size of this entry and all earlier ones, from an arbitrary origin.
    end_offset: u64,
    /// The XOR of the hashes of the same entries.
    checksum: u64,
}

#[derive(Debug)]
struct PendingWrite {
    /// The index up to which the disk equals the log once this write completes.
    last_index: u64,
    issued_ms: u64,
}

/// Invariant: `base.index <= applied_index <= committed_index <= last index`.
#[derive(Debug, Default)]
pub(crate) struct Log {
    /// The entry before the first one in `slots`.
    base: Position,
    base_offset: u64,
    base_checksum: u64,
    slots: VecDeque<Slot>,
    applied_index: u64,
    committed_index: u64,
    /// The entries after this index are kept for a snapshot that is being encoded.
    compaction_index: Option<u64>,
    /// Entries up to this index have been handed to the disk.
    written_index: u64,
    durable_index: u64,
    /// Payload bytes handed to the disk since its snapshot.
    written_bytes: usize,
    pending_writes: VecDeque<PendingWrite>,
    completed_write_count: u64,
    /// The duration of the latest completed write.
    latest_write_ms: u64,
    /// The size of the latest snapshot for a follower. A log that grows more slowly than the link
    /// carries adds less than this during the transfer.
    pub install_bytes: u64,
}

impl Log {
    pub fn new(stored: StoredLog) -> Self {
        let mut log = Self::default();
        log.load(stored.snapshot.as_ref(), &stored.entries);
        log.commit(stored.committed_index);
        log.written_index = log.get_last_index();
        log.durable_index = log.written_index;
        log.written_bytes = stored.entries.iter().map(get_payload_bytes).sum();
        log
    }

    fn load(&mut self, snapshot: Option<&Snapshot>, entries: &[Entry]) {
        self.base = snapshot.map(|snapshot| snapshot.position).unwrap_or_default();
        self.applied_index = self.base.index;
        self.committed_index = self.base.index;
        self.slots.clear();
        entries.iter().cloned().for_each(|entry| self.push(entry));
    }

    pub fn get_base_index(&self) -> u64 {
        self.base.index
    }

    pub fn count_unapplied_bytes(&self) -> u64 {
        self.measure_bytes(self.applied_index, self.committed_index)
    }

    pub fn get_committed_index(&self) -> u64 {
        self.committed_index
    }

    pub fn get_durable_index(&self) -> u64 {
        self.durable_index
    }

    pub fn get_last_index(&self) -> u64 {
        self.base.index + self.slots.len() as u64
    }

    pub fn get_written_bytes(&self) -> usize {
        self.written_bytes
    }

    fn get_slot(&self, index: u64) -> Option<&Slot> {
        self.slots.get(index.checked_sub(self.base.index + 1)? as usize)
    }

    pub fn get_entry(&self, index: u64) -> Option<&Entry> {
        self.get_slot(index).map(|slot| &slot.entry)
    }

    /// Returns the position at `index`, or the base if no such entry is in memory.
    pub fn get_position(&self, index: u64) -> Position {
        self.get_entry(index).map_or(self.base, |entry| Position { term: entry.term, index })
    }

    pub fn get_committed_position(&self) -> Position {
        self.get_position(self.committed_index)
    }

    pub fn get_durable_position(&self) -> Position {
        self.get_position(self.durable_index)
    }

    pub fn get_last_position(&self) -> Position {
        self.get_position(self.get_last_index())
    }

    /// Returns whether `position` is in this log, with every later entry still in memory.
    pub fn contains(&self, position: Position) -> bool {
        self.get_position(position.index) == position
    }

    /// Returns the size of the entries in memory after `after_index`, up to `last_index`.
    pub fn measure_bytes(&self, after_index: u64, last_index: u64) -> u64 {
        self.get_offset(last_index).saturating_sub(self.get_offset(after_index))
    }

    fn get_offset(&self, index: u64) -> u64 {
        self.get_slot(index).map_or(self.base_offset, |slot| slot.end_offset)
    }

    /// Returns the checksum of the entries up to `index`, if that is in memory. Its origin is arbitrary,
    /// so the checksums of two equal logs differ by a constant.
    pub fn get_checksum(&self, index: u64) -> Option<u64> {
        let base_checksum = (index == self.base.index).then_some(self.base_checksum);
        self.get_slot(index).map(|slot| slot.checksum).or(base_checksum)
    }

    /// Returns the entries after `after_index`: at most `max_bytes` of them, or else just one.
    pub fn copy_entries(&self, after_index: u64, max_bytes: u64) -> Vec<Entry> {
        (after_index + 1..=self.get_last_index())
            .take_while(|&index| {
                index == after_index + 1 || self.measure_bytes(after_index, index) <= max_bytes
            })
            .map_while(|index| self.get_entry(index).cloned())
            .collect()
    }

    pub fn push(&mut self, entry: Entry) {
        let size = get_payload_bytes(&entry) as u64 + ENTRY_OVERHEAD_BYTES;
        let end_offset = self.get_offset(self.get_last_index()) + size;
        let hash = xxh3_64_with_seed(get_payload(&entry), self.get_last_index() + 1);
        let checksum = self.slots.back().map_or(self.base_checksum, |slot| slot.checksum) ^ hash;
        self.slots.push_back(Slot { entry, end_offset, checksum });
    }

    /// Removes the entries after `last_index`, which must be at least the committed index.
    pub fn truncate(&mut self, last_index: u64) {
        self.slots.truncate((last_index - self.base.index) as usize);
        self.invalidate_disk_after(last_index);
    }

    /// Adds a leader's `entries` after `previous`, in place of any that conflict with them.
    /// Returns false if `previous` is unknown or a committed entry conflicts.
    pub fn merge(&mut self, previous: Position, entries: Vec<Entry>) -> bool {
        if !self.contains(previous) {
            return false;
        }
        for (index, entry) in (previous.index + 1..).zip(entries) {
            if self.get_entry(index) == Some(&entry) {
                continue;
            }
            if index <= self.committed_index {
                return false;
            }
            if index <= self.get_last_index() {
                self.truncate(index - 1);
            }
            self.push(entry);
        }
        true
    }

    /// Records that the disk, with its pending writes, differs from the log after `index`.
    fn invalidate_disk_after(&mut self, index: u64) {
        self.written_index = self.written_index.min(index);
        self.durable_index = self.durable_index.min(index);
        for write in &mut self.pending_writes {
            write.last_index = write.last_index.min(index);
        }
    }

    pub fn commit(&mut self, index: u64) {
        self.committed_index = self.committed_index.max(index.min(self.get_last_index()));
    }

    /// Frees applied entries. A follower still needs those after `retained_index`.
    pub fn set_applied_index(&mut self, index: u64, retained_index: u64) {
        self.applied_index = index.clamp(self.applied_index, self.committed_index);
        let free_index = self.compaction_index.unwrap_or(self.applied_index);
        while self.base.index < free_index.min(self.written_index) {
            let first_index = self.base.index + 1;
            let limit = if first_index > retained_index {
                MAX_TAIL_BYTES + self.install_bytes
            } else {
                TAIL_BYTES
            };
            if self.measure_bytes(first_index, self.applied_index) <= limit {
                break;
            }
            (self.base, self.base_offset) =
                (self.get_position(first_index), self.get_offset(first_index));
            self.base_checksum = self.slots.pop_front().map_or(0, |slot| slot.checksum);
        }
    }

    /// Returns `state` as the snapshot at the applied index, and all entries after it.
    pub fn create_snapshot(&self, state: Bytes) -> (Snapshot, Vec<Entry>) {
        let snapshot = Snapshot { position: self.get_position(self.applied_index), state };
        (snapshot, self.copy_entries(self.applied_index, u64::MAX))
    }

    pub fn has_unwritten_entries(&self) -> bool {
        self.written_index < self.get_last_index()
    }

    pub fn has_pending_writes(&self) -> bool {
        !self.pending_writes.is_empty()
    }

    /// Returns one write with all entries that have not been handed to the disk, which may be none.
    pub fn create_append(&mut self, now_ms: u64) -> Write {
        let first_index = self.written_index + 1;
        let entries = self.copy_entries(self.written_index, u64::MAX);
        self.track_write(&entries, now_ms);
        Write::Append { first_index, entries, committed_index: self.committed_index }
    }

    /// Returns the position of the applied index, and keeps the entries after it.
    pub fn begin_compaction(&mut self) -> Position {
        self.compaction_index = Some(self.applied_index);
        self.get_position(self.applied_index)
    }

    /// Returns the write that replaces the entries on disk up to `snapshot`, if its compaction is open.
    pub fn finish_compaction(&mut self, snapshot: Snapshot, now_ms: u64) -> Option<Write> {
        let index = self.compaction_index.take_if(|index| *index == snapshot.position.index)?;
        (self.get_position(index) == snapshot.position)
            .then(|| self.rewrite_disk(Some(snapshot), self.copy_entries(index, u64::MAX), now_ms))
    }

    /// Replaces the whole log, and returns the write that does the same on disk.
    pub fn replace(
        &mut self,
        snapshot: Option<Snapshot>,
        entries: Vec<Entry>,
        now_ms: u64,
    ) -> Write {
        self.load(snapshot.as_ref(), &entries);
        self.compaction_index = None;
        self.invalidate_disk_after(0);
        self.rewrite_disk(snapshot, entries, now_ms)
    }

    fn rewrite_disk(
        &mut self,
        snapshot: Option<Snapshot>,
        entries: Vec<Entry>,
        now_ms: u64,
    ) -> Write {
        self.written_bytes = 0;
        self.track_write(&entries, now_ms);
        Write::Replace { snapshot, entries }
    }

    fn track_write(&mut self, entries: &[Entry], issued_ms: u64) {
        self.written_index = self.get_last_index();
        self.written_bytes += entries.iter().map(get_payload_bytes).sum::<usize>();
        self.pending_writes.push_back(PendingWrite { last_index: self.written_index, issued_ms });
    }

    pub fn complete_writes(&mut self, count: u64, now_ms: u64) {
        if self.completed_write_count < count {
            self.latest_write_ms = self.get_pending_write_ms(now_ms);
        }
        while self.completed_write_count < count
            && let Some(write) = self.pending_writes.pop_front()
        {
            self.completed_write_count += 1;
            self.durable_index = self.durable_index.max(write.last_index);
        }
    }

    /// Returns how long the oldest incomplete write has taken so far, or 0 if there is none.
    pub fn get_pending_write_ms(&self, now_ms: u64) -> u64 {
        self.pending_writes.front().map_or(0, |write| now_ms - write.issued_ms)
    }

    /// Returns the duration of the latest write, or of an incomplete one if that is longer.
    pub fn get_write_delay_ms(&self, now_ms: u64) -> u64 {
        self.latest_write_ms.max(self.get_pending_write_ms(now_ms))
    }
}

fn get_payload_bytes(entry: &Entry) -> usize {
    get_payload(entry).len()
}

fn get_payload(entry: &Entry) -> &[u8] {
    match &entry.payload {
        Payload::BeginTerm { .. } => &[],
        Payload::Data(data) => data,
    }
}
