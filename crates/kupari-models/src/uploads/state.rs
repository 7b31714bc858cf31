//! The state of the ledger and of the honest member.

use std::array::from_fn;

use super::cuts::{Cut, PAYER_COUNT};

/// The slots before this one belong to the honest member's nodes.
pub const BYZANTINE_SLOT: usize = 2;

#[derive(Clone, Copy, Default, Hash, PartialEq)]
pub enum Seal {
    #[default]
    NotStarted,
    Running,
    /// The closing window has elapsed.
    Due,
    /// A round has started since the seal became due.
    InLastRound,
    Ended,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
pub struct Upload {
    pub cut: Cut,
    /// By payer, the index of the last locked batch, or 0.
    pub locks: Cut,
    pub is_invalid: bool,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
pub struct Round {
    pub cut: Cut,
    pub locks: Cut,
    pub block_count: u8,
    pub has_honest_upload: bool,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
pub struct State {
    pub accepted: Cut,
    pub seals: [Seal; PAYER_COUNT],
    /// By payer, the index of the last candidate of its seal, or 0.
    pub candidates: Cut,
    pub released: [u8; PAYER_COUNT],
    pub slots: [Option<Upload>; BYZANTINE_SLOT + 1],
    pub round: Option<Round>,
    /// By honest node, its cut at its latest upload.
    pub node_cuts: [Cut; BYZANTINE_SLOT],
    /// The node that repeats a refused upload after each block.
    pub retrying_node: Option<usize>,
    /// The locks that the member repeats in the seal lane of every block.
    pub lane_locks: Cut,
    /// Specification only: the heads and locks that honest nodes have sent in time.
    pub expected: Cut,
}

impl State {
    pub fn is_sealing(&self, payer: usize) -> bool {
        !matches!(self.seals[payer], Seal::NotStarted | Seal::Ended)
    }

    pub fn has_waiting_upload(&self) -> bool {
        self.slots.iter().any(Option::is_some)
    }

    pub fn has_honest_upload(&self) -> bool {
        self.slots[..BYZANTINE_SLOT].iter().any(Option::is_some)
            || self.round.is_some_and(|round| round.has_honest_upload)
    }

    /// Returns the merge of `cut` and the accepted cut. A seal's header is its payer's latest.
    pub fn merge_with_accepted(&self, cut: Cut) -> Cut {
        from_fn(|payer| match self.seals[payer] {
            Seal::Ended => self.accepted[payer],
            _ => self.accepted[payer].max(cut[payer]),
        })
    }
}
