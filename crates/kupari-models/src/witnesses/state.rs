//! The state of the pair, the honest witnesses and the ledger.

use crate::search::has_bit;

pub const MAX_WITNESSES: usize = 4;
/// The version of the pair's current key.
pub const KEY_VERSION: u8 = 1;

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct Record {
    pub term: u8,
    pub is_shared: bool,
    pub owner: u8,
}

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct Register {
    pub term: u8,
    pub record: Record,
}

impl Register {
    pub fn from_record(record: Record) -> Self {
        Self { term: record.term, record }
    }

    fn merge(self, other: Self) -> Self {
        Self { term: self.term.max(other.term), record: self.record.max(other.record) }
    }
}

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct Witness {
    pub copies: [Register; 3],
    pub view_epoch: u8,
    pub has_reported: bool,
}

impl Witness {
    /// Merges `request` and the copies of the nodes in `node_set`, and returns the result.
    pub fn merge_request(&mut self, node_set: u8, request: Register) -> Register {
        let indexes = (0..3).filter(|&index| has_bit(node_set, index));
        let merged = indexes.clone().map(|index| self.copies[index]).fold(request, Register::merge);
        indexes.for_each(|index| self.copies[index] = merged);
        merged
    }
}

#[derive(Clone, Copy, Hash, PartialEq)]
pub enum Phase {
    Preparing,
    Swapping,
    Storing,
}

#[derive(Clone, Copy, Hash)]
pub struct Claim {
    pub phase: Phase,
    pub committee: u8,
    pub term: u8,
    /// The highest record of the replies while preparing, and then the proposed one.
    pub record: Record,
    /// The ledger's record as it was read, if the claim uses the ledger.
    pub ledger_record: Option<Record>,
    pub reply_set: u8,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct Node {
    pub is_sole_writer: bool,
    /// The record of the term in which it votes.
    pub record: Record,
    /// Its latest unshared proposal, which the Byzantine witness can replay.
    pub proposal: Record,
    pub claim: Option<Claim>,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct State {
    pub nodes: [Node; 2],
    pub witnesses: [Witness; MAX_WITNESSES],
    pub ledger_record: Record,
    /// Epoch 1 is the handover. The witnesses are committee `epoch / 2`.
    pub epoch: u8,
    /// Views of committee 0 are stale, and its departed keys acknowledge every request.
    pub has_window_ended: bool,
    pub used_term_numbers: u8,
    /// Specification only: a node took over although its sibling had led a later term.
    pub has_stale_takeover: bool,
}
