//! Lets a node with an empty disk vote before it has the history.
//!
//! Such a node installs the leader's snapshot at once, and copies the history from its beginning, so
//! what it has is always a prefix. Until that reaches the state, the node has no leader's roles, and so
//! answers nothing and accepts no id. It also leaves the latest entries of its log unapplied. That lets the
//! copy reach the state, and lets the node bring a sibling up to date if the leader fails.
//!
//! Only a member with three nodes does this. In a pair, such a voter could not replace its sibling.

use kupari_types::encoding::encode;

use super::{Node, Result};
use crate::history::HistoryStore;
use crate::state::HistorySink;

/// The unapplied entries stay between this many and twice as many times `snapshot_log_bytes`.
const RETAINED_LOG_FACTOR: u64 = 4;
/// A snapshot makes the copy durable after this many pages, so that a restart continues from there.
const SYNC_PAGE_COUNT: u64 = 64;

/// The progress of the copy, until a durable snapshot has the whole history.
pub(super) struct PartialHistory {
    /// The size of the history at the latest snapshot.
    synced_bytes: u64,
    /// The number of writes that includes the snapshot with the whole history.
    final_write_count: Option<u64>,
}

impl<H: HistoryStore> Node<H> {
    /// Returns whether the history ends before the state.
    pub(super) fn is_history_behind(&self) -> bool {
        self.history.get_end().offset < self.history_end.offset
    }

    /// Returns whether this node has no state to lose, and may take a snapshot without its history.
    pub(super) fn may_defer_history(&self) -> bool {
        self.is_history_behind()
            || self.options.replicas.len() == 3 && self.replica.get_last_index() == 0
    }

    /// Starts the copy, if the latest snapshot refers to more history than there is.
    pub(super) fn detect_partial_history(&mut self) {
        if self.is_history_behind() {
            let synced_bytes = self.history.get_end().offset;
            self.set_partial_history(Some(PartialHistory {
                synced_bytes,
                final_write_count: None,
            }));
        }
    }

    pub(super) fn set_partial_history(&mut self, partial_history: Option<PartialHistory>) {
        self.replica.set_history_partial(partial_history.is_some());
        self.partial_history = partial_history;
    }

    /// Ends the copy if the first `write_count` writes, which are durable, include its last snapshot.
    pub(super) fn finish_partial_history(&mut self, write_count: u64) {
        let final_write_count = self.partial_history.as_ref().and_then(|it| it.final_write_count);
        if final_write_count.is_some_and(|count| count <= write_count) {
            tracing::info!(history_bytes = self.history_end.offset, "copied the whole history");
            self.set_partial_history(None);
        }
    }

    pub(super) fn advance_partial_history(&mut self) -> Result {
        let Some(PartialHistory { synced_bytes, final_write_count: None }) = self.partial_history
        else {
            return Ok(());
        };
        if self.is_history_behind() && self.replica.is_history_lost() {
            tracing::error!(
                "erasing this node's log, because no node has the history that precedes it"
            );
            self.replica.note_discarded_log();
            return self.erase_log();
        }
        let copied_bytes = self.history.get_end().offset;
        let sync_bytes = SYNC_PAGE_COUNT * self.options.tuning.history_page_bytes;
        if !self.is_history_behind()
            || self.skip_old_entries()?
            || copied_bytes - synced_bytes >= sync_bytes
        {
            let state =
                self.committed.encode_partial_snapshot(self.history.get_end(), self.history_end);
            let position = self.replica.begin_compaction();
            self.replica.finish_compaction(position, state.into());
            self.drain_replica();
            let final_write_count = (!self.is_history_behind()).then_some(self.write_count);
            self.partial_history =
                Some(PartialHistory { synced_bytes: copied_bytes, final_write_count });
        }
        Ok(())
    }

    /// Bounds the log by applying its oldest entries to the state only. The copy fetches the history
    /// that they add. Returns whether there were any.
    fn skip_old_entries(&mut self) -> Result<bool> {
        let retained_bytes = RETAINED_LOG_FACTOR * self.options.tuning.snapshot_log_bytes as u64;
        let first_index = self.applied_index;
        if self.replica.measure_bytes_after(first_index) <= 2 * retained_bytes {
            return Ok(false);
        }
        let mut entries = Vec::new();
        while self.applied_index < self.replica.get_committed_index()
            && self.replica.measure_bytes_after(self.applied_index) > retained_bytes
        {
            self.applied_index += 1;
            let entry =
                self.replica.get_entry(self.applied_index).expect("unapplied entries are retained");
            self.committed
                .apply_payload(&entry.payload, &mut HistorySink::Collect(&mut entries))?;
            for entry in entries.drain(..) {
                self.history_end = self.history_end.advance(&encode(&entry));
            }
        }
        self.replica.set_applied_index(self.applied_index);
        Ok(self.applied_index > first_index)
    }
}
