//! Search and statements: queries that read the history on other threads than the core's.
//!
//! The leader says where the history ends. The node that took the request then reads its own
//! copy up to there, so every node gives the same answer and only that node does the work.

mod catalog;
mod duplicate_rule;
mod export;
mod fingerprint;
mod index;
mod invoice_list;
mod row;
mod search;
mod statement;
#[cfg(test)]
mod tests;
mod topics;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use kupari_client::LedgerClient;
use kupari_protocol::history::HistoryPosition;
use kupari_protocol::history::timestamps::{CHUNK_BYTES, TimestampedChunk};
use kupari_types::Certificate;
use kupari_types::ledger::TimestampProof;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

pub use self::catalog::StatementCatalog;
pub use self::duplicate_rule::{
    FileRow, INVOICE_ROW_COUNT_KEY, InvoiceGroups, PaymentFields, Probe, find_file_duplicates,
    is_plural_label,
};
pub use self::export::{can_export, export_statement};
pub use self::fingerprint::{Fingerprint, FingerprintMap, PaymentSelector};
pub use self::index::IndexView;
use self::index::{SEGMENT_BYTES, SearchIndex};
pub use self::invoice_list::{
    INVOICE_LABELS, INVOICE_LIST_KEY, encode_invoice_list, list_invoices,
};
pub use self::row::{Row, convert_waiting_on};
pub use self::search::{Filter, Progress, Search, SearchCursor};
pub use self::statement::{Period, RollUp, summarize_statement};
pub use self::topics::{Topic, TopicEntry};
use crate::storage::{HistoryReader, SEARCH_INDEX_FILE};

/// A node that has never been queried builds no index until its history has this size. It bounds
/// the delay of the first query: at 10 bytes per payment, to about 3 s.
const UNINDEXED_HISTORY_BYTES: u64 = 32 << 20;
/// How much of the history is indexed at a time. A query may wait for one step, or do it.
const INDEX_STEP_BYTES: u64 = 64 << 10;
/// Less than the API's search threads, so that a hung archive leaves some to the other queries.
const MAX_ARCHIVE_READ_COUNT: usize = 12;
/// How long a query waits for the index.
const INDEX_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a query waits for this node to apply what the leader has.
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(2);
const REPLICATION_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Why a query has no answer. All but `UnknownCursor` may pass, or be absent on another node.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ReportError {
    #[error("this node's history is behind its leader's")]
    HistoryBehind,
    #[error("this node is building its search index, which is {percent}% complete")]
    IndexIncomplete { percent: u64 },
    #[error("the member is still fetching the details of its payments with {counterparty}")]
    DetailsPending { counterparty: String },
    #[error("cursor is not in this member's history, which may have been restored from a backup")]
    UnknownCursor,
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The sources of the reports during one run of the core.
pub struct Reports {
    /// The ledger, which may have a settlement that the member is about to fetch.
    pub ledger: LedgerClient,
    history: HistoryReader,
    index_path: PathBuf,
    segment_bytes: u64,
    /// Opened on first use, and again after an error.
    index: Mutex<Option<SearchIndex>>,
    /// The length of the history at which the index is next extended in the background.
    maintenance_offset: AtomicU64,
    maintenance_due: Notify,
}

impl Reports {
    /// Keeps the search index of `history` in `directory`.
    pub fn new(history: HistoryReader, directory: &Path, ledger: LedgerClient) -> Self {
        let index_path = directory.join(SEARCH_INDEX_FILE);
        let maintenance_offset = if index_path.exists() { 0 } else { UNINDEXED_HISTORY_BYTES };
        Self {
            ledger,
            history: history.limit_archive_reads(MAX_ARCHIVE_READ_COUNT),
            index_path,
            segment_bytes: SEGMENT_BYTES,
            index: Mutex::default(),
            maintenance_offset: maintenance_offset.into(),
            maintenance_due: Notify::new(),
        }
    }

    /// Wakes [`Self::maintain_index`] if it has work. The core calls this after each step.
    pub fn note_step(&self) {
        if self.is_maintenance_due() {
            self.maintenance_due.notify_one();
        }
    }

    fn is_maintenance_due(&self) -> bool {
        self.history.get_length() > self.maintenance_offset.load(Ordering::Relaxed)
    }

    /// Keeps the index within one step of the history's end, once there is an index.
    pub async fn maintain_index(self: Arc<Self>) {
        loop {
            self.maintenance_due.notified().await;
            while self.is_maintenance_due() {
                let reports = self.clone();
                let extend_index = move || reports.extend_index(reports.history.get_length());
                let Ok(result) = spawn_blocking(extend_index).await else { return };
                if let Err(error) = result {
                    tracing::warn!(%error, "cannot extend the search index");
                    // The next query repeats the attempt, and resumes the maintenance.
                    self.maintenance_offset.store(u64::MAX, Ordering::Relaxed);
                }
            }
        }
    }

    /// Waits until this node's history is as long as the leader's, which ends at `end`.
    pub async fn wait_for_history(&self, end: HistoryPosition) -> Result<(), ReportError> {
        let start = Instant::now();
        while self.history.get_length() < end.offset {
            if start.elapsed() >= REPLICATION_TIMEOUT {
                return Err(ReportError::HistoryBehind);
            }
            sleep(REPLICATION_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns an index that covers the leader's history, which ends at `end`. Blocks.
    pub fn open_view(&self, end: HistoryPosition) -> Result<IndexView, ReportError> {
        if !self.history.has_checksum_at(end)? {
            return Err(ReportError::HistoryBehind);
        }
        let start = Instant::now();
        loop {
            let mut guard = self.lock_index();
            let index = self.open_index(&mut guard)?;
            if !self.history.has_checksum_at(index.get_end())? {
                index.clear()?;
            }
            let indexed_offset = index.get_end().offset;
            if indexed_offset >= end.offset {
                return Ok(index.create_view(self.history.clone())?);
            } else if start.elapsed() >= INDEX_TIMEOUT {
                return Err(ReportError::IndexIncomplete {
                    percent: 100 * indexed_offset / end.offset,
                });
            }
            drop(guard);
            self.extend_index(end.offset)?;
        }
    }

    /// Returns the unverified proof for `certificate`, if it is in `chunk`. Blocks.
    pub fn create_timestamp_proof(
        &self,
        chunk: TimestampedChunk,
        certificate: &Certificate,
    ) -> Result<Option<TimestampProof>, ReportError> {
        if !self.history.has_checksum_at(chunk.end)? {
            return Err(ReportError::HistoryBehind);
        }
        let mut scanner = self.history.create_scanner(CHUNK_BYTES);
        Ok(chunk.create_proof(certificate, |position| scanner.read_entry(position.offset))?)
    }

    /// Indexes at most one step of the history below `end_offset`.
    fn extend_index(&self, end_offset: u64) -> io::Result<()> {
        let mut guard = self.lock_index();
        let index = self.open_index(&mut guard)?;
        let result =
            index.extend(&self.history, end_offset.min(index.get_end().offset + INDEX_STEP_BYTES));
        let maintenance_offset = index.get_end().offset + INDEX_STEP_BYTES;
        self.maintenance_offset.store(maintenance_offset, Ordering::Relaxed);
        result.inspect_err(|_| *guard = None)
    }

    fn lock_index(&self) -> MutexGuard<'_, Option<SearchIndex>> {
        self.index.lock().expect("no code panics while it holds the index")
    }

    fn open_index<'a>(&self, slot: &'a mut Option<SearchIndex>) -> io::Result<&'a mut SearchIndex> {
        let index = match slot.take() {
            Some(index) => index,
            None => SearchIndex::open(&self.index_path, self.segment_bytes)?,
        };
        let index = slot.insert(index);
        if index.is_corrupt() {
            index.clear()?;
        }
        Ok(index)
    }
}
