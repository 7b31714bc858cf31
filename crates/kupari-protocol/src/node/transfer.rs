//! Copies the leader's history and state to a node that its log cannot bring up to date.

use std::io;
use std::sync::Arc;

use kupari_replication::Install;
use kupari_types::ledger::ReplicaId;
use rand::RngExt;

use super::Node;
use crate::history::{HistoryEntry, HistoryPosition, HistoryStore, catch_damage};
use crate::node_io::{Effect, SiblingMessage};
use crate::state::MemberState;

const PAGE_TIMEOUT_MS: u64 = 2_000;

/// A follower's outstanding request.
pub(super) struct PageRequest {
    nonce: u64,
    leader: ReplicaId,
    start: HistoryPosition,
    pub retry_ms: u64,
}

impl<H: HistoryStore> Node<H> {
    pub(super) fn advance_transfer(&mut self, now_ms: u64) {
        let is_needed = self.replica.needs_snapshot() && self.reset_write_count.is_none();
        let Some(leader) = self.replica.get_leader().filter(|_| is_needed) else {
            self.page_request = None;
            return;
        };
        let start = self.history.get_end();
        let earlier = self
            .page_request
            .take()
            .filter(|request| (request.leader, request.start) == (leader, start));
        let mut request = earlier.unwrap_or_else(|| PageRequest {
            nonce: self.rng.random(),
            leader,
            start,
            retry_ms: 0,
        });
        if request.retry_ms <= now_ms {
            request.retry_ms = now_ms + PAGE_TIMEOUT_MS;
            let message = SiblingMessage::FetchHistory { nonce: request.nonce, start };
            self.effects.push_back(Effect::SendSibling { to: leader, message });
        }
        self.page_request = Some(request);
    }

    pub(super) fn answer_history_fetch(
        &mut self,
        follower: ReplicaId,
        nonce: u64,
        start: HistoryPosition,
    ) -> io::Result<()> {
        if self.leader.is_none() || self.reset_write_count.is_some() {
            return Ok(());
        }
        let message = if self.history.contains(start)? {
            let (mut entries, mut position) = (Vec::new(), start);
            while position != self.history_end
                && position.offset - start.offset < self.options.tuning.history_page_bytes
            {
                let Ok((entry, next_position)) = catch_damage(self.history.read(position))? else {
                    // The follower asks again.
                    return Ok(());
                };
                entries.push(entry);
                position = next_position;
            }
            let state =
                (position == self.history_end).then(|| self.committed.encode_snapshot(position));
            let install =
                state.and_then(|state| self.replica.create_install(follower, state.into()));
            SiblingMessage::HistoryPage { nonce, entries, install: install.map(Box::new) }
        } else {
            SiblingMessage::HistoryDiverged { nonce }
        };
        self.effects.push_back(Effect::SendSibling { to: follower, message });
        Ok(())
    }

    fn is_current_request(&self, nonce: u64) -> bool {
        self.replica.needs_snapshot()
            && self.reset_write_count.is_none()
            && self.page_request.as_ref().is_some_and(|request| {
                request.nonce == nonce
                    && request.start == self.history.get_end()
                    && Some(request.leader) == self.replica.get_leader()
            })
    }

    pub(super) fn handle_history_page(
        &mut self,
        nonce: u64,
        entries: Vec<Arc<HistoryEntry>>,
        install: Option<Box<Install>>,
    ) -> io::Result<()> {
        if !self.is_current_request(nonce) {
            return Ok(());
        }
        entries.into_iter().try_for_each(|entry| self.history.append(entry))?;
        if let Some(install) = install.filter(|install| self.replica.can_install(install)) {
            let snapshot = Some(&install.snapshot);
            (self.history_end, self.committed) =
                MemberState::from_snapshot(&self.committee, self.options.member, snapshot)?;
            self.applied_index = install.snapshot.position.index;
            self.replica.install(self.now, *install);
        }
        Ok(())
    }

    /// The history belongs to a timeline that the member abandoned when it was restored.
    pub(super) fn handle_history_diverged(&mut self, nonce: u64) -> io::Result<()> {
        if !self.is_current_request(nonce) {
            return Ok(());
        }
        if self.history.get_end() != self.history_end {
            // Pages from an earlier leader may be ahead of this one.
            return self.history.truncate(self.history_end);
        }
        self.replica.reset();
        (self.history_end, self.committed) =
            MemberState::from_snapshot(&self.committee, self.options.member, None)?;
        self.applied_index = 0;
        self.drain_replica();
        self.reset_write_count = Some(self.write_count);
        Ok(())
    }
}
