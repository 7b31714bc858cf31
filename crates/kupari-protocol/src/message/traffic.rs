//! The class and lifetime of each type of message.

use super::PeerMessage;
use crate::scheduler::Class::{Bundles, Control, Repair};
use crate::scheduler::Traffic;

/// For a message about one round. By then the round is over, or has been repeated.
const ROUND_LIFETIME_MS: u64 = 2_000;
/// For any other message. By then its receiver has asked another member.
const LIFETIME_MS: u64 = 10_000;

impl PeerMessage {
    /// Returns how the message is sent. Only messages of one class keep their order.
    pub fn get_traffic(&self) -> Traffic {
        let (name, class, lifetime_ms) = match self {
            Self::Submit(_) => ("submit", Bundles, ROUND_LIFETIME_MS),
            Self::Remittances { .. } => ("remittances", Bundles, LIFETIME_MS),
            Self::Bundle(_) => ("bundle", Bundles, ROUND_LIFETIME_MS),
            Self::BundleNotice(..) => ("bundle_notice", Bundles, ROUND_LIFETIME_MS),
            Self::Shard(_) => ("shard", Bundles, ROUND_LIFETIME_MS),
            // A certificate must not overtake its bundle, or expire behind it.
            Self::Certificate { .. } => ("certificate", Bundles, LIFETIME_MS),
            Self::Endorse { .. } => ("endorse", Control, LIFETIME_MS),
            Self::Refuse { .. } => ("refuse", Control, LIFETIME_MS),
            Self::Defer { .. } => ("defer", Control, ROUND_LIFETIME_MS),
            Self::Certified(_) => ("certified", Control, LIFETIME_MS),
            Self::Announce(_) => ("announce", Control, LIFETIME_MS),
            Self::FailedIds { .. } => ("failed_ids", Bundles, LIFETIME_MS),
            Self::FailedIdsAck { .. } => ("failed_ids_ack", Bundles, LIFETIME_MS),
            Self::Time { .. } => ("time", Control, ROUND_LIFETIME_MS),
            Self::HeightBoundQuery { .. } => ("height_bound_query", Control, ROUND_LIFETIME_MS),
            Self::HeightBound { .. } => ("height_bound", Control, ROUND_LIFETIME_MS),
            Self::Probe => ("probe", Control, ROUND_LIFETIME_MS),
            Self::ProbeReply { .. } => ("probe_reply", Control, ROUND_LIFETIME_MS),
            Self::FetchBundle(_) => ("fetch_bundle", Control, ROUND_LIFETIME_MS),
            Self::MissingShards { .. } => ("missing_shards", Control, ROUND_LIFETIME_MS),
            Self::LinkReport { .. } => ("link_report", Control, LIFETIME_MS),
            Self::LinkReportAck(_) => ("link_report_ack", Control, ROUND_LIFETIME_MS),
            Self::RelayedBundle(_) => ("relayed_bundle", Repair, ROUND_LIFETIME_MS),
            Self::CutRequest(_) => ("cut_request", Control, LIFETIME_MS),
            Self::CutReply(_) => ("cut_reply", Repair, LIFETIME_MS),
            Self::LockQuery { .. } => ("lock_query", Control, LIFETIME_MS),
            Self::LockReport(_) => ("lock_report", Repair, LIFETIME_MS),
            Self::ReceiptQuery(_) => ("receipt_query", Control, LIFETIME_MS),
            Self::ReceiptPage(_) => ("receipt_page", Repair, LIFETIME_MS),
            Self::NameBlock { .. } => ("name_block", Control, ROUND_LIFETIME_MS),
            Self::FundsQuery { .. } => ("funds_query", Control, ROUND_LIFETIME_MS),
            Self::FundsReport { .. } => ("funds_report", Control, ROUND_LIFETIME_MS),
            Self::HeightQuery { .. } => ("height_query", Control, ROUND_LIFETIME_MS),
            Self::HeightReport { .. } => ("height_report", Control, LIFETIME_MS),
            Self::Failover(_) => ("failover", Control, LIFETIME_MS),
            Self::AuditHead(_) => ("audit_head", Repair, LIFETIME_MS),
            Self::Audit(_) => ("audit", Repair, LIFETIME_MS),
        };
        Traffic { name, class, lifetime_ms }
    }
}
