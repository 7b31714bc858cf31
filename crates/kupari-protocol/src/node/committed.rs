//! Applies the log to the committed state and the history, and replaces it by snapshots.

use std::sync::Arc;

use bytes::Bytes;
use kupari_replication::Position;
use rand::RngExt;

use super::{Node, Result};
use crate::history::HistoryStore;
use crate::node_io::TaskInput;
use crate::state::{HistorySink, MemberState};

/// A start holds both generations of the log in memory, and a third copy while it reads or writes one. So a large
/// snapshot is followed by only this much of a log, or by a quarter of its own size.
const LARGE_LOG_BYTES: usize = 48 << 20;

impl<H: HistoryStore> Node<H> {
    /// Returns the monotonic time from which committed entries are applied.
    pub(super) fn get_apply_time_ms(&self) -> u64 {
        let is_following = self.leader.is_none()
            && self.replica.get_leader().is_some()
            && !self.replica.needs_snapshot();
        match is_following {
            true => self.apply_schedule.get_due_ms(self.replica.count_unapplied_bytes()),
            false => 0,
        }
    }

    pub(super) fn apply_committed(&mut self) -> Result {
        if self.reset_write_count.is_some() || self.is_history_behind() {
            return Ok(());
        }
        // A transfer leaves the history ahead of the state. It may resume until this node appends itself.
        let will_append = self.applied_index < self.replica.get_committed_index()
            || self.replica.get_leading_term().is_some();
        if self.history.get_end() != self.history_end
            && will_append
            && !self.replica.needs_snapshot()
        {
            self.history.truncate(self.history_end)?;
        }
        if self.history.get_end() != self.history_end {
            return Ok(());
        }
        if self.applied_index < self.replica.get_committed_index() {
            self.apply_schedule.note_applied(self.now.monotonic_ms);
        }
        let mut entries = Vec::new();
        while self.applied_index < self.replica.get_committed_index() {
            self.applied_index += 1;
            let (index, sink) = (self.applied_index, &mut HistorySink::Collect(&mut entries));
            match self.leader.as_mut().and_then(|leader| leader.take_records(index)) {
                Some(records) => {
                    records.iter().for_each(|record| self.committed.apply(record, sink))
                }
                None => {
                    let entry =
                        self.replica.get_entry(index).expect("unapplied entries are retained");
                    self.committed.apply_payload(&entry.payload, sink)?;
                }
            }
            for entry in entries.drain(..).map(Arc::new) {
                self.history.append(entry.clone())?;
                self.leader.iter_mut().for_each(|leader| leader.note_history_entry(&entry));
            }
        }
        self.history_end = self.history.get_end();
        self.replica.set_applied_index(self.applied_index);
        Ok(())
    }

    /// Returns the state after the last entry of the log, whether or not it is committed.
    pub(super) fn replay_unapplied_entries(&self, history: HistorySink<'_>) -> Result<MemberState> {
        self.inspect_unapplied_entries(history, |_| {})
    }

    /// Replays the unapplied entries, and calls `inspect_state` with the state after each.
    pub(super) fn inspect_unapplied_entries(
        &self,
        mut history: HistorySink<'_>,
        mut inspect_state: impl FnMut(&MemberState),
    ) -> Result<MemberState> {
        let mut state = self.committed.clone();
        for index in self.applied_index + 1..=self.replica.get_last_index() {
            let entry = self.replica.get_entry(index).expect("unapplied entries are retained");
            state.apply_payload(&entry.payload, &mut history)?;
            inspect_state(&state);
        }
        Ok(state)
    }

    pub(super) fn take_snapshot_if_due(&mut self) {
        if self.replica.get_log_bytes() >= self.snapshot_threshold && self.is_history_current() {
            self.snapshot_threshold = usize::MAX;
            let (position, state) =
                (self.replica.begin_compaction(), self.committed.clone().into());
            let history_end = self.history_end;
            self.effects
                .push_back(TaskInput::EncodeSnapshot { position, state, history_end }.into());
        }
    }

    pub(super) fn finish_snapshot(&mut self, position: Position, state: Bytes) {
        let state_bytes = state.len();
        let is_stored =
            self.is_history_current() && self.replica.finish_compaction(position, state);
        self.choose_snapshot_threshold(if is_stored { state_bytes } else { 0 });
    }

    fn is_history_current(&self) -> bool {
        !self.replica.needs_snapshot() && self.history.get_end() == self.history_end
    }

    /// Small snapshots add at most a quarter to the bytes written. The threshold is random because every
    /// member's log grows at the same rate, and a quorum must not pause at the same moment.
    pub(super) fn choose_snapshot_threshold(&mut self, snapshot_bytes: usize) {
        let log_bytes = (4 * snapshot_bytes).min(LARGE_LOG_BYTES.max(snapshot_bytes / 4));
        let least = self.options.tuning.snapshot_log_bytes.max(log_bytes);
        let unapplied = if snapshot_bytes > 0 { self.replica.get_log_bytes() } else { 0 };
        self.snapshot_threshold = unapplied + self.rng.random_range(least..=least + least / 2);
    }
}
