//! Copies the leader's history and state to a node that its log cannot bring up to date.
//!
//! The follower fetches one **page** after another: the next entries of the history and, with the first or the last
//! of them, the snapshot. An entry or a snapshot can take minutes on a slow link. So the leader encodes
//! each page once, and the follower fetches it in **chunks**, of which a stall or a new link repeats one.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use kupari_replication::{Install, Term};
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::ReplicaId;
use rand::RngExt;

use super::Node;
use crate::history::{HistoryPosition, HistoryStore, catch_damage};
use crate::node_io::{Effect, PagePosition, SiblingMessage, SnapshotPolicy};
use crate::state::MemberState;

const CHUNK_TIMEOUT_MS: u64 = 2_000;
/// The leader frees a page of which no chunk has been requested for this long.
const PAGE_LIFETIME_MS: u64 = 60_000;
const MIN_CHUNK_BYTES: u64 = 4 << 10;

/// The encodings of the next entries and, if the follower's [`SnapshotPolicy`] asks for it, the snapshot.
type Page = (Vec<Vec<u8>>, Option<Install>);

#[derive(Default)]
pub(super) struct Transfer {
    request: Option<PageRequest>,
    /// The size of the history that this node copies, as of the latest chunk.
    pub leader_history_bytes: u64,
    outgoing_pages: BTreeMap<ReplicaId, OutgoingPage>,
    /// The number of this node's writes that are durable.
    pub completed_write_count: u64,
}

/// A follower's outstanding request. It outlives a timeout of its leader.
struct PageRequest {
    nonce: u64,
    leader: ReplicaId,
    start: HistoryPosition,
    snapshot: SnapshotPolicy,
    /// 0 while the request for the next chunk has not been sent.
    retry_ms: u64,
    /// The encoding of which `received` is a prefix, and whether it is all of it.
    page_id: u64,
    received: Vec<u8>,
    is_complete: bool,
}

/// The leader's answer to the latest `nonce` of one follower.
struct OutgoingPage {
    nonce: u64,
    page_id: u64,
    term: Term,
    encoded: Bytes,
    expiry_ms: u64,
    /// No chunk leaves before this many writes are durable.
    required_write_count: u64,
    /// The latest requested chunk, until it has left.
    unsent_chunk: Option<SiblingMessage>,
}

impl Transfer {
    pub fn get_deadline_ms(&self) -> u64 {
        self.request.as_ref().map_or(u64::MAX, |request| request.retry_ms)
    }

    /// Delays the repeat of the request, because the answer may be arriving from `sender`.
    pub fn postpone_retry(&mut self, now_ms: u64, sender: ReplicaId) {
        if let Some(request) = &mut self.request
            && request.leader == sender
            && request.retry_ms > 0
        {
            request.retry_ms = now_ms + CHUNK_TIMEOUT_MS;
        }
    }

    pub fn handle_chunk(
        &mut self,
        nonce: u64,
        position: PagePosition,
        bytes: &[u8],
        is_last: bool,
    ) {
        let Some(request) = self.request.as_mut().filter(|request| request.nonce == nonce) else {
            return;
        };
        if position.offset == 0 && position.page_id != request.page_id {
            request.page_id = position.page_id;
            request.received.clear();
        }
        if position == request.get_position() {
            request.received.extend_from_slice(bytes);
            (request.is_complete, request.retry_ms) = (is_last, 0);
        }
    }
}

impl PageRequest {
    fn get_position(&self) -> PagePosition {
        PagePosition { page_id: self.page_id, offset: self.received.len() as u64 }
    }
}

impl<H: HistoryStore> Node<H> {
    pub(super) fn advance_transfer(&mut self, now_ms: u64) -> io::Result<()> {
        let term = self.replica.get_leading_term();
        let pages = &mut self.transfer.outgoing_pages;
        pages.retain(|_, page| Some(page.term) == term && now_ms < page.expiry_ms);
        self.send_chunks();

        let Some(leader) = self.replica.get_leader() else {
            if let Some(request) = &mut self.transfer.request {
                request.retry_ms = now_ms + CHUNK_TIMEOUT_MS;
            }
            return Ok(());
        };
        let mut retry_ms = 0;
        if let Some(request) = self.take_current_request() {
            if request.is_complete {
                let applied_index = self.applied_index;
                self.apply_page(decode(&request.received)?, request.snapshot)?;
                // The leader would encode another snapshot only to have it refused too.
                if self.history.get_end() == request.start && self.applied_index == applied_index {
                    retry_ms = now_ms + CHUNK_TIMEOUT_MS;
                }
            } else {
                self.transfer.request = Some(request);
            }
        }
        let Some(snapshot) = self.find_needed_transfer() else { return Ok(()) };
        let request = self.transfer.request.get_or_insert_with(|| PageRequest {
            nonce: self.rng.random(),
            leader,
            start: self.history.get_end(),
            snapshot,
            retry_ms,
            page_id: 0,
            received: Vec::new(),
            is_complete: false,
        });
        if request.retry_ms <= now_ms {
            request.retry_ms = now_ms + CHUNK_TIMEOUT_MS;
            let (nonce, start, position) = (request.nonce, request.start, request.get_position());
            let message = SiblingMessage::FetchHistory { nonce, start, position, snapshot };
            self.effects.push_back(Effect::SendSibling { to: leader, message });
        }
        Ok(())
    }

    pub(super) fn answer_history_fetch(
        &mut self,
        follower: ReplicaId,
        nonce: u64,
        start: HistoryPosition,
        requested: PagePosition,
        snapshot: SnapshotPolicy,
    ) -> io::Result<()> {
        let Some(term) = self.replica.get_leading_term() else { return Ok(()) };
        if self.reset_write_count.is_some() || self.replica.is_caretaker() {
            return Ok(());
        }
        let cached = self.transfer.outgoing_pages.remove(&follower);
        let (page_id, encoded, required_write_count) =
            match cached.filter(|page| (page.nonce, page.term) == (nonce, term)) {
                Some(page) => (page.page_id, page.encoded, page.required_write_count),
                None if !self.history.contains(start)? => {
                    let message = SiblingMessage::HistoryDiverged { nonce };
                    self.effects.push_back(Effect::SendSibling { to: follower, message });
                    return Ok(());
                }
                None => match self.read_page(follower, start, snapshot)? {
                    Some(page) => {
                        let write_count = self.prepare_page(&page, snapshot);
                        (self.rng.random(), Bytes::from(encode(&page)), write_count)
                    }
                    // The follower asks again.
                    None => return Ok(()),
                },
            };
        // A page ends after the entry that exceeds `history_page_bytes`, and most fit one chunk.
        let chunk_bytes = MIN_CHUNK_BYTES.max(2 * self.options.tuning.history_page_bytes);
        let page_bytes = encoded.len() as u64;
        let offset =
            if requested.page_id == page_id { requested.offset.min(page_bytes) } else { 0 };
        let end = page_bytes.min(offset + chunk_bytes);
        let message = SiblingMessage::HistoryPage {
            nonce,
            position: PagePosition { page_id, offset },
            bytes: encoded.slice(offset as usize..end as usize),
            is_last: end == page_bytes,
            history_bytes: self.history_end.offset,
        };
        let (expiry_ms, unsent_chunk) = (self.now.monotonic_ms + PAGE_LIFETIME_MS, Some(message));
        let page = OutgoingPage {
            nonce,
            page_id,
            term,
            encoded,
            expiry_ms,
            required_write_count,
            unsent_chunk,
        };
        self.transfer.outgoing_pages.insert(follower, page);
        self.send_chunks();
        Ok(())
    }

    /// Returns the number of writes that must be durable before `page` leaves.
    ///
    /// A follower without the history can serve no snapshot, and has no entry from before its own. After a
    /// restart, this node can therefore follow it only if its disk says that those entries are committed.
    fn prepare_page(&mut self, (_, install): &Page, snapshot: SnapshotPolicy) -> u64 {
        if install.is_none() || snapshot != SnapshotPolicy::FirstPage {
            return 0;
        }
        self.replica.write_committed_index();
        self.drain_replica();
        self.write_count
    }

    fn send_chunks(&mut self) {
        for (&to, page) in &mut self.transfer.outgoing_pages {
            if page.required_write_count <= self.transfer.completed_write_count {
                self.effects.extend(
                    page.unsent_chunk.take().map(|message| Effect::SendSibling { to, message }),
                );
            }
        }
    }

    /// Returns the page at `start`, unless one of its entries is damaged.
    fn read_page(
        &mut self,
        follower: ReplicaId,
        start: HistoryPosition,
        snapshot: SnapshotPolicy,
    ) -> io::Result<Option<Page>> {
        let (mut entries, mut position) = (Vec::new(), start);
        while position != self.history_end
            && position.offset - start.offset < self.options.tuning.history_page_bytes
        {
            let Ok((entry, next_position)) = catch_damage(self.history.read_encoded(position))?
            else {
                return Ok(None);
            };
            entries.push(entry);
            position = next_position;
        }
        let has_snapshot = match snapshot {
            SnapshotPolicy::Never => false,
            SnapshotPolicy::LastPage => position == self.history_end,
            SnapshotPolicy::FirstPage => true,
        };
        let state = has_snapshot.then(|| self.committed.encode_snapshot(self.history_end));
        let install = state.and_then(|state| self.replica.create_install(follower, state.into()));
        Ok(Some((entries, install)))
    }

    /// Returns the size of the member's history, as far as this node knows.
    pub(super) fn get_history_bytes(&self) -> u64 {
        let leader_bytes = self.find_needed_transfer().map(|_| self.transfer.leader_history_bytes);
        self.history_end.offset.max(leader_bytes.unwrap_or(0))
    }

    /// Describes how far this node has copied the history, while it does.
    pub(super) fn describe_transfer(&self) -> Option<String> {
        let leader = self.replica.get_leader().filter(|&leader| leader != self.options.replica)?;
        let (copied_bytes, total_bytes) = (self.history.get_end().offset, self.get_history_bytes());
        let subject = match self.replica.needs_snapshot() {
            true if copied_bytes < total_bytes => "a snapshot",
            false if self.partial_history.is_some() => "the history",
            _ => return None,
        };
        let (percent, total_mib) =
            (copied_bytes * 100 / total_bytes.max(1), total_bytes.div_ceil(1 << 20));
        Some(format!(
            "{subject} from node {leader}: {percent}% of its {total_mib} MiB of history are copied"
        ))
    }

    fn find_needed_transfer(&self) -> Option<SnapshotPolicy> {
        if self.reset_write_count.is_some() {
            None
        } else if !self.replica.needs_snapshot() {
            // The history of a leader with another log may diverge from the state.
            (self.is_history_behind() && self.replica.has_matched_leader())
                .then_some(SnapshotPolicy::Never)
        } else if self.may_defer_history() {
            Some(SnapshotPolicy::FirstPage)
        } else {
            Some(SnapshotPolicy::LastPage)
        }
    }

    fn is_current_request(&self, request: &PageRequest) -> bool {
        self.find_needed_transfer() == Some(request.snapshot)
            && request.start == self.history.get_end()
            && Some(request.leader) == self.replica.get_leader()
    }

    fn take_current_request(&mut self) -> Option<PageRequest> {
        self.transfer.request.take().filter(|request| self.is_current_request(request))
    }

    fn apply_page(&mut self, (entries, install): Page, policy: SnapshotPolicy) -> io::Result<()> {
        let install = install.filter(|install| self.replica.can_install(install));
        match policy {
            SnapshotPolicy::Never => return self.append_missing_entries(entries),
            // The entries may belong to another timeline than the present state.
            SnapshotPolicy::FirstPage if install.is_none() => return Ok(()),
            SnapshotPolicy::FirstPage | SnapshotPolicy::LastPage => {}
        }
        entries.into_iter().try_for_each(|entry| self.history.append_encoded(entry))?;
        if let Some(mut install) = install {
            let snapshot = Some(&install.snapshot);
            (self.history_end, self.committed) =
                MemberState::from_snapshot(&self.membership, self.options.member, snapshot)?;
            if self.is_history_behind() {
                let state = self
                    .committed
                    .encode_partial_snapshot(self.history.get_end(), self.history_end);
                install.snapshot.state = state.into();
            }
            self.detect_partial_history();
            self.applied_index = install.snapshot.position.index;
            self.replica.install(self.now, install);
        }
        Ok(())
    }

    /// Appends those of `entries` that precede the state.
    fn append_missing_entries(&mut self, entries: Vec<Vec<u8>>) -> io::Result<()> {
        for entry in entries {
            if self.is_history_behind() {
                self.history.append_encoded(entry)?;
            }
        }
        if !self.is_history_behind() && self.history.get_end() != self.history_end {
            tracing::error!(
                "erasing this node's log, because the copied history does not lead to its state"
            );
            self.erase_log()?;
        }
        Ok(())
    }

    /// The history belongs to a timeline that the member abandoned when it was restored.
    pub(super) fn handle_history_diverged(&mut self, nonce: u64) -> io::Result<()> {
        // A new leader with this node's log may have yet to apply it.
        let request =
            self.transfer.request.as_ref().filter(|it| it.snapshot != SnapshotPolicy::Never);
        if !request
            .is_some_and(|request| request.nonce == nonce && self.is_current_request(request))
        {
            return Ok(());
        }
        if self.history.get_end().offset > self.history_end.offset {
            // Pages from an earlier leader may be ahead of this one.
            return self.history.truncate(self.history_end);
        }
        tracing::warn!(
            is_restored = self.replica.is_log_restored(),
            "erasing this node's log, because the member has continued without it since a rollback"
        );
        self.erase_log()
    }

    /// Continues as a node with an empty disk.
    pub(super) fn erase_log(&mut self) -> io::Result<()> {
        self.set_partial_history(None);
        self.replica.reset();
        (self.history_end, self.committed) =
            MemberState::from_snapshot(&self.membership, self.options.member, None)?;
        self.applied_index = 0;
        self.drain_replica();
        self.reset_write_count = Some(self.write_count);
        Ok(())
    }
}
