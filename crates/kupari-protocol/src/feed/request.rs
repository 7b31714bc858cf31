//! The client requests about events and receipts.

use kupari_types::{AccountId, Receipt};

use crate::api::EventStart;
#[cfg(doc)]
use crate::api::*;
use crate::formats::define_tagged_enum;
use crate::history::timestamps::TimestampedRange;
use crate::message::AncestorQuery;

define_tagged_enum! {
    /// A client's call about events and receipts.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub enum FeedRequest {
        /// Answered with [`Response::Events`] once there is an event or `wait_ms` has passed.
        GetEvents {
            /// Where to start.
            after: EventStart,
            /// The largest number of events to return.
            limit: u32,
            /// How long to wait for the first event.
            wait_ms: u32,
        } = 3,
        /// Answered with [`Response::Receipt`] for a payment that this member sent or received.
        GetReceipt {
            /// The payment's payer.
            payer: AccountId,
            /// The payment's sequence number.
            sequence: u64,
        } = 4,
        /// Starts fetching the batch that a receipt proves. Answered with [`Response::Done`].
        ImportReceipt(Box<Receipt>) = 5,
        /// Answered with [`Response::AncestorProof`], which the caller must verify.
        GetAncestorProof {
            /// The owner of the chain.
            payer: AccountId,
            /// The two headers.
            query: AncestorQuery,
        } = 139,
        /// Answered with [`Response::HistoryPosition`], the start of the entries that have no timestamp.
        GetTimestampedEnd = 140,
        /// Adds the range that starts there to the history. Answered with [`Response::Done`].
        AddTimestamp(Box<TimestampedRange>) = 141,
        /// Answered with [`Response::TimestampedChunk`] for the answer to `GetReceipt`.
        GetTimestampedChunk {
            /// The payment's payer.
            payer: AccountId,
            /// The payment's sequence number.
            sequence: u64,
        } = 142,
        /// Answered with [`Response::Done`], unless a rollback has lost incoming payments of this payer, or of
        /// any, that may still return.
        CheckIncomingRecovered(Option<AccountId>) = 143,
    }
}
