//! The peer messages that carry the details of payments.

pub(crate) mod receipts;

use crate::formats::define_tagged_enum;
use crate::formats::limits::Work::{Linear, Paced};
use crate::formats::limits::{Bound, LIFETIME_MS, MessageLimits};
use crate::message::{MAX_PEER_MESSAGE_BYTES, ReceiptPage, ReceiptQuery};
use crate::scheduler::Class::{Bundles, Control, Repair};
use crate::scheduler::Traffic;
use kupari_types::{MAX_BATCH_PAYMENTS, MAX_BATCH_REMITTANCE_BYTES, RemittanceProof};

/// The texts of one batch, and their lengths.
const REMITTANCE_BYTES: usize = MAX_BATCH_REMITTANCE_BYTES + 32 * MAX_BATCH_PAYMENTS;

define_tagged_enum! {
    /// A message about the receipts of saved payments.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub enum FeedMessage {
        /// Asks for receipts of payments between the sender and the receiver.
        ReceiptQuery(ReceiptQuery) = 12,
        /// Answers a `ReceiptQuery`.
        ReceiptPage(ReceiptPage) = 13,
        /// Gives a payee its remittances from the sender's batch at `index`.
        Remittances {
            /// The index of the batch.
            index: u64,
            /// The remittances.
            proof: RemittanceProof,
        } = 1,
    }
}

impl MessageLimits for FeedMessage {
    fn get_traffic(&self) -> Traffic {
        let (name, class, lifetime_ms) = match self {
            Self::ReceiptQuery(_) => ("receipt_query", Control, LIFETIME_MS),
            Self::ReceiptPage(_) => ("receipt_page", Repair, LIFETIME_MS),
            Self::Remittances { .. } => ("remittances", Bundles, LIFETIME_MS),
        };
        Traffic { name, class, lifetime_ms }
    }

    fn get_bound(&self, _member_count: usize) -> Bound {
        let (variable_bytes, work) = match self {
            Self::ReceiptQuery(_) => (0, Paced),
            // Dropped unless asked for. At most 16 pairings, on another thread. A receipt is stored once.
            Self::ReceiptPage(_) => (MAX_PEER_MESSAGE_BYTES, Paced),
            // Kept unverified for 20 s, in 32 MiB for all payers.
            Self::Remittances { .. } => (REMITTANCE_BYTES, Linear),
        };
        Bound::new(variable_bytes, work)
    }
}
