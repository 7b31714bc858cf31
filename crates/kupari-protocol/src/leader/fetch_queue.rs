//! The peers from which the member intends to fetch a later cut.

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

/// At most one entry per peer.
#[derive(Default)]
pub(super) struct FetchQueue(VecDeque<(MemberId, FetchReason)>);

impl FetchQueue {
    pub fn push(&mut self, peer: MemberId, reason: FetchReason) {
        match self.0.iter_mut().find(|(queued, _)| *queued == peer) {
            Some((_, queued_reason)) => *queued_reason = reason,
            None => self.0.push_back((peer, reason)),
        }
    }

    /// Puts `peer` ahead of all others, because an endorsement waits for its cut.
    pub fn push_front(&mut self, peer: MemberId, reason: FetchReason) {
        self.0.retain(|(queued, _)| *queued != peer);
        self.0.push_front((peer, reason));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn pop(&mut self, cut: &Cut) -> Option<MemberId> {
        std::iter::from_fn(|| self.0.pop_front())
            .find(|(_, reason)| !reason.has_lapsed(cut))
            .map(|it| it.0)
    }
}
