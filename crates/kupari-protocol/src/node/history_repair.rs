//! Replaces a damaged history entry with a sibling's copy. The node keeps its log and its role
//! meanwhile, because it may be the only one with the latest writes.

use std::io;

use kupari_types::ledger::ReplicaId;

use super::Node;
use crate::history::{HistoryPosition, HistoryStore, catch_damage};
use crate::node_io::{Effect, SiblingMessage};

const RETRY_INTERVAL_MS: u64 = 1_000;

/// The latest request for a damaged entry.
pub(super) struct RepairRequest {
    start: HistoryPosition,
    pub retry_ms: u64,
}

impl RepairRequest {
    /// Delays the repeat of the request, because the answer may be arriving.
    pub fn postpone_retry(&mut self, now_ms: u64) {
        self.retry_ms = now_ms + RETRY_INTERVAL_MS;
    }
}

impl<H: HistoryStore> Node<H> {
    pub(super) fn advance_history_repair(&mut self, now_ms: u64) {
        let damaged_position = self.history.get_damaged_position();
        self.repair_request.take_if(|request| {
            Some(request.start) != damaged_position || request.retry_ms <= now_ms
        });
        let Some(start) = damaged_position.filter(|_| self.repair_request.is_none()) else {
            return;
        };
        self.repair_request = Some(RepairRequest { start, retry_ms: now_ms + RETRY_INTERVAL_MS });
        for &to in self.options.replicas.iter().filter(|&&to| to != self.options.replica) {
            let message = SiblingMessage::FetchIntactEntry { start };
            self.effects.push_back(Effect::SendSibling { to, message });
        }
    }

    pub(super) fn send_intact_entry(
        &mut self,
        to: ReplicaId,
        start: HistoryPosition,
    ) -> io::Result<()> {
        if start != self.history.get_end()
            && self.history.contains(start)?
            && let Ok((entry, _)) = catch_damage(self.history.read(start))?
        {
            let message = SiblingMessage::IntactEntry(entry);
            self.effects.push_back(Effect::SendSibling { to, message });
        }
        Ok(())
    }
}
