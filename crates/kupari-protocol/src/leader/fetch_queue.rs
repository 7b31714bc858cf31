//! The peers that claim, or seem, to have a later cut. `catch_up` decides whom to ask for it.

use std::collections::VecDeque;

use kupari_types::{Cut, MemberId};

/// The reason to ask a peer. The peer is not asked if the reason has lapsed by its turn.
pub(super) enum FetchReason {
    /// The peer has heads at these indexes. Every payer is a member.
    Heads(Vec<(MemberId, u64)>),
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

struct Claim {
    peer: MemberId,
    reason: FetchReason,
    is_urgent: bool,
}

/// At most one claim per peer. The urgent ones are first.
#[derive(Default)]
pub(super) struct FetchQueue(VecDeque<Claim>);

impl FetchQueue {
    pub fn push(&mut self, peer: MemberId, reason: FetchReason) {
        match self.0.iter_mut().find(|claim| claim.peer == peer) {
            Some(claim) => claim.reason = reason,
            None => self.0.push_back(Claim { peer, reason, is_urgent: false }),
        }
    }

    /// Puts `peer` ahead of all others, because an expected aggregator's bundle waits for its cut.
    pub fn push_front(&mut self, peer: MemberId, reason: FetchReason) {
        self.0.retain(|claim| claim.peer != peer);
        self.0.push_front(Claim { peer, reason, is_urgent: true });
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_urgent(&self) -> bool {
        self.0.front().is_some_and(|claim| claim.is_urgent)
    }

    pub fn front(&self) -> Option<MemberId> {
        self.0.front().map(|claim| claim.peer)
    }

    pub fn pop_front(&mut self) -> Option<MemberId> {
        self.0.pop_front().map(|claim| claim.peer)
    }

    /// Removes the claims that `cut` has reached, and those of unreachable peers.
    pub fn remove_obsolete(&mut self, cut: &Cut, is_reachable: impl Fn(MemberId) -> bool) {
        self.0.retain(|claim| !claim.reason.has_lapsed(cut) && is_reachable(claim.peer));
    }
}
