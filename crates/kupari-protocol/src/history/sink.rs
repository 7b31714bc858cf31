//! Where applied records put their history entries.

use kupari_types::{Receipt, ReceiptGroup};

use crate::history::{HistoryBody, HistoryEntry, SentBatch};

/// Receives the history entries that records produce.
pub(crate) enum HistorySink<'a> {
    /// The history is not needed.
    Discard,
    /// Shows the leader what its uncommitted records will add, except for incoming payments.
    Preview(&'a mut dyn FnMut(&HistoryEntry)),
    /// Must start empty for each log entry: receipts are grouped, and replicas commit log entries
    /// in different groups.
    Collect(&'a mut Vec<HistoryEntry>),
}

impl HistorySink<'_> {
    pub(crate) fn push(&mut self, time_ms: u64, create_body: impl FnOnce() -> HistoryBody) {
        match self {
            Self::Discard => {}
            Self::Preview(observe) => observe(&HistoryEntry { time_ms, body: create_body() }),
            Self::Collect(entries) => entries.push(HistoryEntry { time_ms, body: create_body() }),
        }
    }

    /// Adds the entries of a saved batch. A preview needs only its ids, and so gets it whole.
    pub(crate) fn push_sent(&mut self, time_ms: u64, create_batch: impl FnOnce() -> SentBatch) {
        let Self::Collect(entries) = self else {
            return self.push(time_ms, || HistoryBody::Sent(create_batch()));
        };
        let blocks = create_batch().split_into_blocks().into_iter();
        entries
            .extend(blocks.map(|block| HistoryEntry { time_ms, body: HistoryBody::Sent(block) }));
    }

    /// Adds each block of `receipt` to the last entry if they can share their encoding, or else to a new one.
    pub(crate) fn push_received(&mut self, time_ms: u64, receipt: &Receipt) {
        let Self::Collect(entries) = self else { return };
        for block in receipt.clone().split_into_blocks() {
            if let Some(last) = entries.last_mut().filter(|last| last.time_ms == time_ms)
                && let HistoryBody::Received(group) = &mut last.body
                && group.try_push(&block)
            {
                continue;
            }
            let body = HistoryBody::Received(ReceiptGroup::new(block));
            entries.push(HistoryEntry { time_ms, body });
        }
    }
}
