//! The contents of the replicated log.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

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
    /// The version of the node set that the candidate knew. A node that takes over through the
    /// ledger outranks every earlier leader, even one whose term it has forgotten.
    pub node_set_version: u64,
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

/// One element of the log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    /// The term in which the entry was created.
    pub term: Term,
    /// The contents.
    pub payload: Payload,
}

/// The contents of an [`Entry`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Payload {
    /// The first entry of every term.
    BeginTerm {
        /// No running node was a voter, so it may lack committed entries.
        is_recovery: bool,
        /// The log before this entry is one that [`Replica::note_restored_log`](crate::Replica::note_restored_log)
        /// marked. It is part of the entry so that no later crash or election can lose the fact.
        is_restored: bool,
    },
    /// The state machine's records.
    Data(Bytes),
}

/// The state machine after a committed entry.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Snapshot {
    /// The last entry that `state` includes.
    pub position: Position,
    /// The encoded state machine.
    pub state: Bytes,
}
