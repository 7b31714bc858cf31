//! What a node of a pair exchanges with the other members, which hold its register.

use borsh::{BorshDeserialize, BorshSerialize};
pub use kupari_types::ledger::WitnessRequest;
use kupari_types::ledger::WriterRecord;

/// The merged replies of a quorum of witnesses, each made after it had stored `request`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WitnessQuorum {
    /// The request that they answer.
    pub request: WitnessRequest,
    /// The number of changes of the committee before the one that has replied.
    pub committee_version: u32,
    /// Whether the quorum counts without the ledger.
    pub is_complete: bool,
    /// The highest ballot that any of them has promised.
    pub promised: u64,
    /// The highest record that any of them holds.
    pub record: WriterRecord,
}
