//! The peers that claim, or seem, to have a later cut. `catch_up` decides whom to ask for it.

use std::collections::VecDeque;

use kupari_types::{AccountId, Batch, Cut, HeadIndexes};

use super::Chain;
use crate::step::Step;

/// The least time between unlimited requests while a bundle waits for the update.
pub(crate) const URGENT_SPACING_MS: u64 = 100;
/// How long requests ask for a later ledger view too, after a sign that the member lacks one.
const VIEW_REQUEST_DURATION_MS: u64 = 5_000;

/// The reason to ask a peer. The peer is not asked if the reason has lapsed by its turn.
pub(crate) enum FetchReason {
    /// The peer has heads at these indexes. Every payer has a valid id.
    Heads(Vec<(AccountId, u64)>),
    /// The peer has something that it did not name.
    Unknown,
}

impl FetchReason {
    fn has_lapsed(&self, cut: &Cut) -> bool {
        match self {
            Self::Heads(heads) => heads.iter().all(|&(payer, index)| index <= cut.get_index(payer)),
            Self::Unknown => false,
        }
    }
}

struct HeadClaim {
    peer: AccountId,
    reason: FetchReason,
    is_urgent: bool,
}

#[derive(Default)]
pub(crate) struct FetchQueue {
    /// At most one per peer. The urgent ones are first.
    claims: VecDeque<HeadClaim>,
    view_request_end_ms: u64,
}

impl FetchQueue {
    /// Notes that a header may need a ledger block that the member lacks.
    pub fn request_view(&mut self, now_ms: u64) {
        self.view_request_end_ms = now_ms + VIEW_REQUEST_DURATION_MS;
    }

    pub fn is_view_requested(&self, now_ms: u64) -> bool {
        now_ms < self.view_request_end_ms
    }

    pub fn push(&mut self, peer: AccountId, reason: FetchReason) {
        match self.claims.iter_mut().find(|claim| claim.peer == peer) {
            Some(claim) => claim.reason = reason,
            None => self.claims.push_back(HeadClaim { peer, reason, is_urgent: false }),
        }
    }

    /// Puts `peer` ahead of all others, because an expected aggregator's bundle waits for its cut.
    pub fn push_front(&mut self, peer: AccountId, reason: FetchReason) {
        self.claims.retain(|claim| claim.peer != peer);
        self.claims.push_front(HeadClaim { peer, reason, is_urgent: true });
    }

    pub fn is_empty(&self) -> bool {
        self.claims.is_empty()
    }

    pub fn is_urgent(&self) -> bool {
        self.claims.front().is_some_and(|claim| claim.is_urgent)
    }

    pub fn front(&self) -> Option<AccountId> {
        self.claims.front().map(|claim| claim.peer)
    }

    pub fn pop_front(&mut self) -> Option<AccountId> {
        self.claims.pop_front().map(|claim| claim.peer)
    }

    /// Removes the claims that name no heads, and so would not lapse although the member has caught up.
    pub fn remove_unnamed(&mut self) {
        self.claims.retain(|claim| matches!(claim.reason, FetchReason::Heads(_)));
    }

    /// Removes the claims that `cut` has reached, and those of unreachable peers.
    pub fn remove_obsolete(&mut self, cut: &Cut, is_reachable: impl Fn(AccountId) -> bool) {
        self.claims.retain(|claim| !claim.reason.has_lapsed(cut) && is_reachable(claim.peer));
    }
}

/// Notes that the member cannot endorse `batch` yet. If it has the parent, it lacks a block or funds.
pub(crate) fn note_deferred_batch(step: &mut Step, chain: &mut Chain, batch: &Batch) {
    if batch.header().index.saturating_sub(1) <= step.state().get_locked_index(batch.header().payer)
    {
        chain.fetch_queue.request_view(step.now.monotonic_ms);
    }
}

/// Returns the index of each payer's head.
pub(crate) fn list_head_indexes(step: &Step) -> HeadIndexes {
    HeadIndexes::from_cut(step.state().cut())
}
