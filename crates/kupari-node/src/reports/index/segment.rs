//! The index of one contiguous part of the history.

use std::fs::File;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_protocol::api::StatementId;
use kupari_protocol::history::{HistoryBody, HistoryEntry, HistoryPosition};
use kupari_types::AccountId;
use kupari_types::encoding::{decode, encode};
use kupari_types::text::iter_spellings;

use super::{Class, Key};
use crate::reports::Topic;
use crate::reports::catalog::{DISCARD_OFFSET, REOPEN_OFFSET};
use crate::reports::row::{is_late, list_rows};

/// Seeds the checksum of each header, so that an index of another version is rebuilt.
const FORMAT_VERSION: u32 = 12;
/// A posting is a [`Key`], followed by this many bits of an entry's offset in its segment.
pub(super) const OFFSET_BITS: u32 = 24;
const OFFSET_MASK: u64 = (1 << OFFSET_BITS) - 1;
const POSTING_BYTES: usize = size_of::<u64>();
const PAGE_BYTES: usize = 4_096;
/// The most that a search reads in vain where its time range starts.
const TIME_BLOCK_BYTES: u64 = if cfg!(test) { 1 << 10 } else { 16 << 10 };
/// Several times the largest header. It bounds the allocation that a corrupt length can cause.
const MAX_HEADER_BYTES: u32 = 1 << 20;

/// The file of sealed segments. Each is a length, a checksum, a header, and sorted postings.
pub(super) struct SegmentFile {
    pub file: File,
    /// Set by a reader that finds a damaged page.
    pub is_corrupt: AtomicBool,
}

/// What lets a query skip a segment without reading it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(in crate::reports) struct Summary {
    pub start_offset: u64,
    pub end: HistoryPosition,
    pub times: TimeRange,
    /// The same for the entries that start in each [`TIME_BLOCK_BYTES`] of the segment.
    block_times: Vec<TimeRange>,
    pub has_late_entry: bool,
    /// Each statement with the offset of its entry, and each discard with [`DISCARD_OFFSET`].
    pub statements: Vec<(StatementId, u64)>,
    /// In payer order, the sequence numbers among which the payer's saved payments are.
    pub sequences: Vec<(AccountId, Range<u64>)>,
}

/// Inclusive bounds. Times need not increase along the history, because leaders' clocks differ.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(in crate::reports) struct TimeRange {
    pub earliest_ms: u64,
    pub latest_ms: u64,
}

/// Locates and protects [`PAGE_BYTES`] of postings.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Page {
    first_posting: u64,
    checksum: u32,
}

#[derive(Clone)]
enum Postings {
    Memory(Vec<u64>),
    Sealed { file: Arc<SegmentFile>, bytes: Range<u64>, pages: Vec<Page> },
}

#[derive(Clone)]
pub(in crate::reports) struct Segment {
    pub summary: Summary,
    postings: Postings,
}

/// The newest segment, which still grows.
pub(super) struct SegmentBuilder {
    pub summary: Summary,
    postings: Vec<u64>,
    /// The keys of its ids, texts and fingerprints, with repeats.
    pub lookup_keys: Vec<Key>,
}

impl TimeRange {
    const EMPTY: Self = Self { earliest_ms: u64::MAX, latest_ms: 0 };

    pub fn new(time_ms: u64) -> Self {
        Self { earliest_ms: time_ms, latest_ms: time_ms }
    }

    fn include_time(&mut self, time_ms: u64) {
        self.earliest_ms = self.earliest_ms.min(time_ms);
        self.latest_ms = self.latest_ms.max(time_ms);
    }
}

impl Summary {
    /// Returns bounds on the time of the entry at `offset` of the history.
    pub fn get_times_near(&self, offset: u64) -> TimeRange {
        let block_index = (offset - self.start_offset) / TIME_BLOCK_BYTES;
        self.block_times.get(block_index as usize).copied().unwrap_or(self.times)
    }

    pub fn find_sequences(&self, payer: AccountId) -> Option<&Range<u64>> {
        let index = self.sequences.binary_search_by_key(&payer, |entry| entry.0).ok()?;
        Some(&self.sequences[index].1)
    }

    fn add_sequences(&mut self, payer: AccountId, added: Range<u64>) {
        match self.sequences.binary_search_by_key(&payer, |entry| entry.0) {
            Ok(index) => {
                let range = &mut self.sequences[index].1;
                *range = range.start.min(added.start)..range.end.max(added.end);
            }
            Err(index) => self.sequences.insert(index, (payer, added)),
        }
    }
}

impl SegmentBuilder {
    pub fn new(start: HistoryPosition) -> Self {
        let summary = Summary {
            start_offset: start.offset,
            end: start,
            times: TimeRange::EMPTY,
            block_times: Vec::new(),
            has_late_entry: false,
            statements: Vec::new(),
            sequences: Vec::new(),
        };
        Self { summary, postings: Vec::new(), lookup_keys: Vec::new() }
    }

    /// Returns how much of the history the segment covers.
    pub fn get_history_bytes(&self) -> u64 {
        self.summary.end.offset - self.summary.start_offset
    }

    pub fn get_posting_count(&self) -> usize {
        self.postings.len()
    }

    /// Adds `entry`, which starts at the end of the segment and ends at `next`.
    pub fn add_entry(&mut self, entry: &HistoryEntry, next: HistoryPosition) {
        let (offset, summary) = (self.get_history_bytes(), &mut self.summary);
        let mut add_key = |key: Key| {
            self.postings.push(key.0 << OFFSET_BITS | offset);
            self.lookup_keys.extend(key.is_lookup().then_some(key));
        };
        for (_, row) in list_rows(entry) {
            add_key(Key::from_party(
                Class(row.direction, row.get_public_status()),
                row.counterparty,
            ));
            if let Some(remittance) = &row.remittance {
                iter_spellings(&remittance.id).for_each(|id| add_key(Key::from_id(&id)));
                for (index, text) in remittance.list_texts().into_iter().enumerate() {
                    let keys = iter_spellings(text).filter_map(|text| Key::from_text(index, &text));
                    keys.for_each(&mut add_key);
                }
            }
            for fingerprint in row.list_fingerprints() {
                add_key(Key::from_fingerprint(fingerprint.hash));
            }
        }
        Topic::from_entry(entry).map(Key::from_topic).into_iter().for_each(&mut add_key);
        for header in entry.iter_headers() {
            summary.add_sequences(header.payer, header.first_sequence..header.next_sequence());
            if is_late(entry) {
                summary.has_late_entry = true;
                add_key(Key::from_late_batch(header));
            }
        }
        if let Some(statement) = entry.body.as_statement() {
            summary.statements.push((statement.get_id(), summary.end.offset));
            if statement.opening.as_ref().is_some_and(|it| !statement.closing.may_follow(it)) {
                summary.statements.push((statement.get_id(), REOPEN_OFFSET));
            }
        } else if let HistoryBody::StatementsDiscarded(discarded) = &entry.body {
            let id = StatementId { number: discarded.first_number, time_ms: 0 };
            summary.statements.push((id, DISCARD_OFFSET));
        }
        summary.times.include_time(entry.time_ms);
        let block_index = (offset / TIME_BLOCK_BYTES) as usize;
        summary.block_times.resize(block_index + 1, TimeRange::EMPTY);
        summary.block_times[block_index].include_time(entry.time_ms);
        summary.end = next;
    }

    fn sort_postings(&mut self) {
        // The stable sort merges the new postings into the sorted ones.
        self.postings.sort();
        self.postings.dedup();
    }

    /// Returns a copy of the segment as it is now.
    pub fn create_snapshot(&mut self) -> Segment {
        self.sort_postings();
        Segment { summary: self.summary.clone(), postings: Postings::Memory(self.postings.clone()) }
    }

    /// Writes the segment at `file_offset`. It is synced, because the directory that names it
    /// next would otherwise have to be rebuilt after a power loss.
    pub fn write_segment(&mut self, file: &File, file_offset: u64) -> io::Result<()> {
        self.sort_postings();
        let postings: Vec<u8> =
            self.postings.iter().flat_map(|posting| posting.to_le_bytes()).collect();
        let first_postings = self.postings.iter().step_by(PAGE_BYTES / POSTING_BYTES);
        let pages: Vec<_> = (postings.chunks(PAGE_BYTES).zip(first_postings))
            .map(|(page, &first_posting)| Page { first_posting, checksum: crc32fast::hash(page) })
            .collect();
        let header = encode(&(&self.summary, pages, postings.len() as u64));
        let prefix = encode(&(header.len() as u32, compute_header_checksum(&header)));
        file.write_all_at(&[prefix, header, postings].concat(), file_offset)?;
        file.sync_data()
    }
}

fn compute_header_checksum(header: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(FORMAT_VERSION);
    hasher.update(header);
    hasher.finalize()
}

fn read_bytes(file: &File, range: Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start).map(|()| bytes)
}

impl Segment {
    /// Reads the header at `file_offset`. Returns the segment and the file offset after it.
    pub(super) fn load(file: &Arc<SegmentFile>, file_offset: u64) -> io::Result<(Self, u64)> {
        let header_offset = file_offset + size_of::<[u32; 2]>() as u64;
        let (length, checksum): (u32, u32) =
            decode(&read_bytes(&file.file, file_offset..header_offset)?)?;
        let postings_offset = header_offset + u64::from(length.min(MAX_HEADER_BYTES));
        let header = read_bytes(&file.file, header_offset..postings_offset)?;
        if compute_header_checksum(&header) != checksum {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "invalid segment checksum"));
        }
        let (summary, pages, byte_count): (Summary, Vec<Page>, u64) = decode(&header)?;
        let next_offset = postings_offset + byte_count;
        let postings =
            Postings::Sealed { file: file.clone(), bytes: postings_offset..next_offset, pages };
        Ok((Self { summary, postings }, next_offset))
    }

    /// Returns the increasing offsets of the entries with a key in one of `key_ranges`. If those are
    /// in increasing order, no page is read twice.
    pub fn find_entries(&self, key_ranges: &[RangeInclusive<Key>]) -> io::Result<Vec<u64>> {
        let (mut offsets, mut cached_page) = (Vec::new(), (None, Vec::new()));
        for keys in key_ranges {
            let (first, last) =
                (keys.start().0 << OFFSET_BITS, keys.end().0 << OFFSET_BITS | OFFSET_MASK);
            let mut add_matches = |postings: &[u64]| {
                let rest = &postings[postings.partition_point(|&posting| posting < first)..];
                let matches = rest.iter().take_while(|&&posting| posting <= last);
                offsets.extend(
                    matches.map(|posting| self.summary.start_offset + (posting & OFFSET_MASK)),
                );
            };
            match &self.postings {
                Postings::Memory(postings) => add_matches(postings),
                Postings::Sealed { file, bytes, pages } => {
                    let start =
                        pages.partition_point(|page| page.first_posting <= first).saturating_sub(1);
                    let end = pages.partition_point(|page| page.first_posting <= last);
                    for (index, page) in (start..).zip(&pages[start..end]) {
                        if cached_page.0 != Some(index) {
                            let page_offset = bytes.start + (index * PAGE_BYTES) as u64;
                            let range = page_offset..bytes.end.min(page_offset + PAGE_BYTES as u64);
                            cached_page = (Some(index), file.read_page(range, page.checksum)?);
                        }
                        add_matches(&cached_page.1);
                    }
                }
            }
        }
        offsets.sort_unstable();
        offsets.dedup();
        Ok(offsets)
    }
}

impl SegmentFile {
    fn read_page(&self, range: Range<u64>, checksum: u32) -> io::Result<Vec<u64>> {
        let page = read_bytes(&self.file, range).ok();
        let page = page.filter(|page| crc32fast::hash(page) == checksum).ok_or_else(|| {
            self.is_corrupt.store(true, Ordering::Relaxed);
            let message = "the search index is corrupt, and will be rebuilt";
            io::Error::new(io::ErrorKind::InvalidData, message)
        })?;
        Ok(page.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
    }
}
