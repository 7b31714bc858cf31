//! What members keep of each other's payments: receipts, and failed ids.

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::Receipt;

/// Which payments of a pair of members a [`ReceiptQuery`] is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Direction {
    /// Payments to the member that asks.
    Incoming,
    /// Payments by the member that asks.
    Outgoing,
}

/// Selects payments between two members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptQuery {
    /// Who paid.
    pub direction: Direction,
    /// The first sequence number of interest.
    pub from_sequence: u64,
}

/// Receipts in sequence order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptPage {
    /// The query that this answers.
    pub query: ReceiptQuery,
    /// The receipts.
    pub receipts: Vec<Receipt>,
    /// The sender has no other receipt between the query's sequence number and this one.
    pub next_sequence: u64,
    /// Where the sender lacks receipts of this pair, whether or not the page gets there.
    pub gap: Option<ReceiptGap>,
}

/// Sequence numbers among which a member lacks the receipts of some payments with a counterparty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptGap {
    /// The first of them.
    pub first_sequence: u64,
    /// The one after the last.
    pub next_sequence: u64,
    /// The sum of all of the pair's payments below `next_sequence`.
    pub total: u64,
}
