//! The value of a two-node member's register, which the other members and the ledger hold.

use borsh::{BorshDeserialize, BorshSerialize};

use super::ReplicaId;
use crate::Position;

/// Says which nodes of a two-node member must acknowledge a write. Records are ordered by their
/// fields, and the highest one counts.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct WriterRecord {
    /// The [`Term::ballot`](crate::Term::ballot) of the claim.
    pub ballot: u64,
    /// Whether writes need both nodes. If not, `owner` writes alone.
    pub is_shared: bool,
    /// The node that made the claim.
    pub owner: ReplicaId,
    /// The end of the owner's durable log when it created the record.
    pub position: Position,
    /// What the owner knew about that log.
    pub kind: ClaimKind,
}

/// Whether the log that a ballot continues has every committed entry.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub enum ClaimKind {
    /// It has.
    #[default]
    Takeover,
    /// It came from a disk, which may be old.
    Recovery,
    /// Some write quorum has no intact log.
    Rollback,
}

impl WriterRecord {
    /// Returns the node that may write alone, if any.
    pub fn get_sole_writer(&self) -> Option<ReplicaId> {
        (self.ballot > 0 && !self.is_shared).then_some(self.owner)
    }
}
