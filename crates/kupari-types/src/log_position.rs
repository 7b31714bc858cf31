//! Positions in the log that the nodes of one member share.

use borsh::{BorshDeserialize, BorshSerialize};

/// Identifies one leadership. Terms are totally ordered, by their fields in order.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Term {
    /// Identifies the latest takeover or recovery. Each outranks every earlier leader, even one
    /// whose term it has forgotten.
    pub ballot: u64,
    /// Greater than every number that the candidate saw, and at least its Unix time.
    pub number: u64,
    /// Random. Restored disks can make a number repeat, but never a whole term.
    pub nonce: u64,
}

/// Identifies a log entry and, with it, every entry before it.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Position {
    /// The term in which the entry was created.
    pub term: Term,
    /// The index of the entry, from 1. The empty log ends at index 0.
    pub index: u64,
}
