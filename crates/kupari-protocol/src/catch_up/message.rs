//! The peer messages of catch-up, audits and recovery.

pub(crate) mod cut;
pub(crate) mod recovery;

use std::sync::Arc;

use kupari_types::{Head, HeadIndexes, SignedHeader};

use crate::formats::define_tagged_enum;
use crate::formats::limits::Work::{Paced, Verification};
use crate::formats::limits::{
    Bound, LIFETIME_MS, LIGHT_LIST_BYTES, LIST_ITEM_BYTES, MessageLimits, WINDOW_BYTES,
    WINDOW_HEADER_BYTES,
};
use crate::message::{CutRequest, CutUpdate, FailurePosition, LockReport, MAX_PEER_MESSAGE_BYTES};
use crate::payments::message::FAILURE_LOG_BYTES;
use crate::scheduler::Class::{Bundles, Control, Repair};
use crate::scheduler::Traffic;

define_tagged_enum! {
    /// A message about what a member has missed or forgotten.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub enum CatchUpMessage {
        /// Asks for the part of the receiver's cut that the sender lacks.
        CutRequest(CutRequest) = 8,
        /// Answers a `CutRequest`.
        CutReply(CutUpdate) = 9,
        /// Asks what the recovering sender has signed, and which heads it lacks.
        LockQuery {
            /// Tells this recovery from earlier ones.
            nonce: u64,
            /// The index of each payer's head in the sender's cut.
            indexes: HeadIndexes,
            /// The end of the sender's log of failed ids.
            failure_end: FailurePosition,
        } = 10,
        /// Answers a `LockQuery`.
        LockReport(LockReport) = 11,
        /// Shows signed headers that the sender has released, for comparison with the receiver's.
        Audit(Arc<Vec<SignedHeader>>) = 14,
        /// Shows a certified header, for comparison with the receiver's.
        AuditHead(Arc<Head>) = 28,
    }
}

impl MessageLimits for CatchUpMessage {
    fn get_traffic(&self) -> Traffic {
        let (name, class, lifetime_ms) = match self {
            Self::CutRequest(_) => ("cut_request", Control, LIFETIME_MS),
            Self::CutReply(update) if update.is_urgent => ("cut_reply", Bundles, LIFETIME_MS),
            Self::CutReply(_) => ("cut_reply", Repair, LIFETIME_MS),
            Self::LockQuery { .. } => ("lock_query", Control, LIFETIME_MS),
            Self::LockReport(_) => ("lock_report", Repair, LIFETIME_MS),
            Self::Audit(_) => ("audit", Repair, LIFETIME_MS),
            Self::AuditHead(_) => ("audit_head", Repair, LIFETIME_MS),
        };
        Traffic { name, class, lifetime_ms }
    }

    fn get_bound(&self, member_count: usize) -> Bound {
        let list_bytes = LIST_ITEM_BYTES * member_count;
        let (variable_bytes, work) = match self {
            // One job of each type per sender, which waits for the sender's share of answer bytes.
            Self::CutRequest(_) | Self::LockQuery { .. } => (list_bytes + LIGHT_LIST_BYTES, Paced),
            Self::Audit(_) => (list_bytes + WINDOW_HEADER_BYTES, Paced),
            // Dropped unless asked for. Each header is checked once, and the sender pays for unusable ones.
            Self::CutReply(_) => (MAX_PEER_MESSAGE_BYTES, Verification { base_cost_us: 0 }),
            // Dropped unless asked for. One window of signatures is checked per sender and recovery.
            Self::LockReport(_) => {
                (WINDOW_BYTES + FAILURE_LOG_BYTES + list_bytes + LIGHT_LIST_BYTES, Paced)
            }
            // One window of jobs per sender. A pairing shows conflicting certificates, or bans the sender.
            Self::AuditHead(_) => (WINDOW_HEADER_BYTES, Paced),
        };
        Bound::new(variable_bytes, work)
    }
}
