//! The peer messages about a member's funds and failed payment ids.

pub(crate) mod failures;
pub(crate) mod funds;
pub(crate) mod signed_failures;

use kupari_types::encoding::decode_bounded_list;
use kupari_types::{AccountId, Epoch};

use crate::formats::define_tagged_enum;
use crate::formats::limits::Work::{Linear, Paced, Verification};
use crate::formats::limits::{
    Bound, LIFETIME_MS, LIST_ITEM_BYTES, MessageLimits, ROUND_LIFETIME_MS,
};
use crate::message::{
    CopyVersion, FailureLog, FailurePosition, FundsReport, MAX_QUERIED_LOG_COUNT, SignedSuffix,
};
use crate::payments::message::failures::MAX_FAILURE_CAPACITY;
use crate::scheduler::Class::{Bundles, Control, Repair};
use crate::scheduler::Traffic;

const FUNDS_QUERY_COST_US: u64 = 100;
pub(crate) const FAILURE_LOG_BYTES: usize = 8 * MAX_FAILURE_CAPACITY;

define_tagged_enum! {
    /// A message about the sender's or the receiver's own payments.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub enum PaymentsMessage {
        /// Asks the receiver to store the sender's latest failed ids.
        FailedIds {
            /// The entries that the receiver lacks, or none if the sender does not know which it has.
            suffix: FailureLog,
            /// Whether a cancellation may be waiting for the answer.
            is_urgent: bool,
        } = 26,
        /// Answers `FailedIds`.
        FailedIdsAck {
            /// The end of the sender's committed copy.
            end: FailurePosition,
            /// That copy, if the receiver may have forgotten some of it.
            copy: Option<FailureLog>,
        } = 32,
        /// Asks for the sender's funds, before it refuses a payment for lack of them.
        FundsQuery {
            /// Shows that the answer is younger than the payment.
            nonce: u64,
        } = 35,
        /// Answers a `FundsQuery`.
        FundsReport {
            /// The nonce of the query.
            nonce: u64,
            /// The receiver's funds.
            report: FundsReport,
        } = 36,
        /// Replaces `FailedIds` in version 9.
        SignedFailedIds {
            /// As in `FailedIds`.
            suffix: SignedSuffix,
            /// As in `FailedIds`.
            is_urgent: bool,
            /// The latest committee in which the sender counts a quorum of answers.
            committee_version: u32,
        } = 112,
        /// Tells a member of the new committee which copies of failed ids the sender hands over.
        FailureLogOffer {
            /// The joint epoch.
            epoch: Epoch,
            /// By owner.
            versions: Vec<(AccountId, CopyVersion)>,
            /// Distinguishes the sender's offers.
            nonce: u64,
        } = 113,
        /// Says that the sender has committed every copy of the offer with this nonce, or a later one.
        FailureLogOfferAck(u64) = 114,
        /// Asks for offered copies, each with its owner and the end of the sender's own copy.
        FailureLogQuery(#[borsh(deserialize_with = "decode_bounded_list::<_, MAX_QUERIED_LOG_COUNT>")] Vec<(AccountId, FailurePosition)>) = 115,
        /// Answers a `FailureLogQuery`.
        FailureLogs(#[borsh(deserialize_with = "decode_bounded_list::<_, MAX_QUERIED_LOG_COUNT>")] Vec<(AccountId, SignedSuffix)>) = 116,
    }
}

impl MessageLimits for PaymentsMessage {
    fn get_traffic(&self) -> Traffic {
        let (name, class, lifetime_ms) = match self {
            Self::FailureLogOffer { .. } => ("failure_log_offer", Repair, LIFETIME_MS),
            Self::FailureLogOfferAck(_) => ("failure_log_offer_ack", Control, LIFETIME_MS),
            Self::FailureLogQuery(_) => ("failure_log_query", Control, LIFETIME_MS),
            Self::FailureLogs(_) => ("failure_logs", Repair, LIFETIME_MS),
            Self::FailedIds { .. } | Self::SignedFailedIds { .. } => {
                ("failed_ids", Bundles, LIFETIME_MS)
            }
            Self::FailedIdsAck { .. } => ("failed_ids_ack", Bundles, LIFETIME_MS),
            Self::FundsQuery { .. } => ("funds_query", Control, ROUND_LIFETIME_MS),
            Self::FundsReport { .. } => ("funds_report", Control, ROUND_LIFETIME_MS),
        };
        Traffic { name, class, lifetime_ms }
    }

    fn get_bound(&self, member_count: usize) -> Bound {
        let list_bytes = LIST_ITEM_BYTES * member_count;
        let (variable_bytes, work) = match self {
            // The answer sums the locked payments to the sender.
            Self::FundsQuery { .. } => (0, Verification { base_cost_us: FUNDS_QUERY_COST_US }),
            // Dropped unless asked for. One is kept per sender.
            Self::FundsReport { .. } => (list_bytes, Linear),
            // One job per sender, which waits for the sender's share of answer bytes. One log each is kept.
            Self::FailedIds { .. } | Self::SignedFailedIds { .. } => (FAILURE_LOG_BYTES, Paced),
            // One is kept per sender, during a handover.
            Self::FailureLogOffer { .. } => (list_bytes, Linear),
            Self::FailureLogOfferAck(_) => (0, Linear),
            Self::FailureLogQuery(_) => (0, Paced),
            // Dropped unless asked for.
            Self::FailureLogs(_) => (MAX_QUERIED_LOG_COUNT * FAILURE_LOG_BYTES, Paced),
            // Dropped unless asked for.
            Self::FailedIdsAck { .. } => (FAILURE_LOG_BYTES, Paced),
        };
        Bound::new(variable_bytes, work)
    }
}
