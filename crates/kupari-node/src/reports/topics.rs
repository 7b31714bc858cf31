//! The history entries that have no payment, by their topic.

use kupari_protocol::history::{HistoryBody, HistoryEntry, HistoryPosition};

use super::index::Key;
use super::{IndexView, ReportError};

/// The read size for one entry.
const BUFFER_BYTES: u64 = 2 << 10;

/// A kind of history entry that the search index lists. A new one needs a new version of the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names are self-describing")]
pub enum Topic {
    Rollback,
    Restart,
    AccountChange,
    Statement,
    BalanceAlert,
    Audit,
}

impl Topic {
    /// The topics whose entries are events.
    pub const EVENTS: [Self; 5] =
        [Self::Rollback, Self::Restart, Self::AccountChange, Self::Statement, Self::BalanceAlert];

    pub(super) fn from_entry(entry: &HistoryEntry) -> Option<Self> {
        Some(match entry.body {
            HistoryBody::RolledBack(_) => Self::Rollback,
            HistoryBody::Restarted { .. } => Self::Restart,
            HistoryBody::Account(_) | HistoryBody::RevisedAccount(..) => Self::AccountChange,
            HistoryBody::Statement(_)
            | HistoryBody::RevisedStatement(..)
            | HistoryBody::StatementsDiscarded(_) => Self::Statement,
            HistoryBody::Balance(_) => Self::BalanceAlert,
            HistoryBody::Audit(_) => Self::Audit,
            _ => return None,
        })
    }
}

/// A history entry with its position.
pub struct TopicEntry {
    /// Where it starts.
    pub start: HistoryPosition,
    /// The position after it.
    pub end: HistoryPosition,
    /// The entry.
    pub entry: HistoryEntry,
}

impl IndexView {
    /// Returns the newest `limit` entries of `topic` that start below `end_offset`, newest first. Blocks.
    pub fn list_topic_entries(
        &self,
        topic: Topic,
        end_offset: u64,
        limit: usize,
    ) -> Result<Vec<TopicEntry>, ReportError> {
        let (key, mut entries) = (Key::from_topic(topic), Vec::new());
        let mut scanner = self.history.create_scanner(BUFFER_BYTES);
        let segments = self.segments.iter().rev();
        for segment in segments.filter(|segment| segment.summary.start_offset < end_offset) {
            if entries.len() == limit {
                break;
            }
            let offsets = segment.find_entries(&[key..=key])?.into_iter().rev();
            for offset in offsets.filter(|&it| it < end_offset).take(limit - entries.len()) {
                let (entry, end) = scanner.read_entry(offset)?;
                entries.push(TopicEntry { start: scanner.read_position(offset)?, end, entry });
            }
        }
        Ok(entries)
    }
}
