//! Where applied records put their history entries.

use kupari_types::{Receipt, ReceiptGroup};

use crate::history::{HistoryBody, HistoryEntry};

/// Receives the history entries that records produce.
pub(crate) enum HistorySink<'a> {
    /// The records are not committed, or the history is not needed.
    Discard,
    /// Must start empty for each log entry: receipts are grouped, and replicas commit log entries
    /// in different groups.
    Collect(&'a mut Vec<HistoryEntry>),
}

impl HistorySink<'_> {
    pub(super) fn push(&mut self, time_ms: u64, create_body: impl FnOnce() -> HistoryBody) {
        if let Self::Collect(entries) = self {
            entries.push(HistoryEntry { time_ms, body: create_body() });
        }
    }

    /// Adds `receipt` to the last entry if they can share their encoding, or else to a new one.
    pub(super) fn push_received(&mut self, time_ms: u64, receipt: &Receipt) {
        if let Self::Collect(entries) = self
            && let Some(last) = entries.last_mut().filter(|last| last.time_ms == time_ms)
            && let HistoryBody::Received(group) = &mut last.body
            && group.try_push(receipt)
        {
            return;
        }
        self.push(time_ms, || HistoryBody::Received(ReceiptGroup::new(receipt.clone())));
    }
}
