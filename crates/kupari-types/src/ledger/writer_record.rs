//! The value of a two-node member's register, which the other members and the ledger hold.

use borsh::{BorshDeserialize, BorshSerialize};

use super::ReplicaId;
use crate::crypto::Signature;
use crate::{AccountId, Digest, Domain, Membership, Position};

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

/// A request with its member's signature, so that no witness can invent one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedRequest {
    /// The request.
    pub request: WitnessRequest,
    /// The signature of [`SignedRequest::get_signed_message`].
    pub signature: Signature,
}

impl SignedRequest {
    /// Returns what a member signs to make `request`.
    pub fn get_signed_message(membership: &Membership, request: &WitnessRequest) -> Digest {
        Digest::compute(Domain::WitnessRequest, &(membership.config.network_id(), request))
    }

    /// Returns whether `member` has signed the request.
    pub fn verify(&self, membership: &Membership, member: AccountId) -> bool {
        let message = Self::get_signed_message(membership, &self.request);
        membership.registry.verifier().verify_signatures(&[(member, message, self.signature)])
    }

    /// Returns the record, if the request stores one.
    pub fn get_record(&self) -> Option<WriterRecord> {
        if let WitnessRequest::Store(record) = self.request { Some(record) } else { None }
    }
}
