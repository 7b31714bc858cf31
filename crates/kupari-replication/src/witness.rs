//! What a node of a pair exchanges with the other members, which hold its register.

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::ledger::WriterRecord;

/// What a node of a pair asks of the witnesses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum WitnessRequest {
    /// Promise this ballot.
    Prepare(u64),
    /// Promise the ballot of this record, and keep the record.
    Store(WriterRecord),
}

impl WitnessRequest {
    /// Returns the ballot that the request asks the witnesses to promise.
    pub fn get_ballot(&self) -> u64 {
        match self {
            Self::Prepare(ballot) | Self::Store(WriterRecord { ballot, .. }) => *ballot,
        }
    }
}

/// The merged replies of a quorum of witnesses, each made after it had stored `request`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WitnessQuorum {
    /// The request that they answer.
    pub request: WitnessRequest,
    /// Whether the quorum counts without the ledger.
    pub is_complete: bool,
    /// The highest ballot that any of them has promised.
    pub promised: u64,
    /// The highest record that any of them holds.
    pub record: WriterRecord,
}
