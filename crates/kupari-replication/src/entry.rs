//! The contents of the replicated log.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kupari_types::{Position, Term};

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
        /// The log before this entry may lack committed entries, because some write quorum had no
        /// intact log. It is part of the entry so that no later crash can lose the fact.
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
