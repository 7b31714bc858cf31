//! What a member that is behind gets from a peer.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::ledger::SignedView;
use kupari_types::{CutEntry, Head, HeadIndexes, PaymentList};

/// Asks for the part of the receiver's cut that the sender lacks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CutRequest {
    /// The indexes of the sender's heads.
    pub indexes: HeadIndexes,
    /// How much of an answer the sender's link can take.
    pub scope: CutScope,
    /// The height of the sender's ledger view, if it asks for a later one.
    pub view_height: Option<u64>,
}

/// Limits the answer to a [`CutRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CutScope {
    /// Every missing batch that the receiver still has, unless they are many per member.
    Full,
    /// For each payer, the missing batches or its head with totals, whichever is smaller.
    Compact,
    /// Like `Full`, but without the receiver's own latest bundles, and empty if it would exceed 16 KiB.
    Small,
}

/// Brings the receiver's cut up to the sender's.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CutUpdate {
    /// Payers whose missing batches the sender no longer has.
    pub entries: Vec<CutEntry>,
    /// The missing batches of the other payers, in index order for each.
    pub batches: Vec<(Arc<Head>, PaymentList)>,
    /// The sender's ledger view, if that is above the request's `view_height`.
    pub view: Option<SignedView>,
}
