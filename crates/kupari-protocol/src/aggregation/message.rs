//! The peer messages of aggregators, relays and endorsers.

pub(crate) mod collectors;
pub(crate) mod links;
pub(crate) mod relay;

use std::sync::Arc;

use kupari_types::crypto::Endorsement;
use kupari_types::encoding::decode_bounded_list;
use kupari_types::{AccountId, AccountSet, Batch, Certificate, Digest, Epoch};

use self::relay::MAX_SHARD_COUNT;
use crate::chain::message::bundle::MAX_BUNDLE_BATCHES;
pub use crate::chain::pacemaker::ticks::TickReport;
use crate::formats::define_tagged_enum;
use crate::formats::limits::Work::{Linear, Paced, Verification};
use crate::formats::limits::{
    BATCH_BYTES, Bound, LIFETIME_MS, LIST_ITEM_BYTES, MessageLimits, ROUND_LIFETIME_MS,
};
use crate::message::{
    Bundle, BundleNotice, CollectorPlan, LinkReport, MAX_BUNDLE_BYTES, MAX_PEER_MESSAGE_BYTES,
    MAX_SHARD_BYTES, Objection, PartialSum, RelayTask, Shard, SignedNotice,
};
use crate::scheduler::Class::{Bundles, Control, Repair};
use crate::scheduler::Traffic;
use crate::step::peers::BATCH_COST_US;

/// A source whose backlog delays a copy for longer declines, because the requester has asked others.
const COPY_LIFETIME_MS: u64 = 500;

define_tagged_enum! {
    /// A message about bundles and their endorsements.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub enum AggregationMessage {
        /// Asks the receiver to aggregate a batch. Any member may submit any payer's batch.
        Submit(Arc<Batch>) = 0,
        /// Asks for an endorsement.
        Bundle(Arc<Bundle>) = 2,
        /// Answers a bundle.
        Endorse {
            /// The root of the bundle.
            root: Digest,
            /// The epoch in which the signature counts.
            epoch: Epoch,
            /// The sender's signature.
            endorsement: Endorsement,
        } = 3,
        /// Answers a bundle.
        Refuse {
            /// The root of the bundle.
            root: Digest,
            /// The batches that the sender cannot endorse.
            #[borsh(deserialize_with = "decode_bounded_list::<_, MAX_BUNDLE_BATCHES>")]
            objections: Vec<Objection>,
        } = 4,
        /// Certifies a bundle that the sender sent earlier.
        Certificate {
            /// The certificate.
            certificate: Arc<Certificate>,
            /// The sender's estimate of the ledger's time, by which the receivers agree on whose turn is next.
            time_ms: u64,
        } = 5,
        /// Asks for an endorsement of a bundle that comes through relays. A relay also gets its task.
        BundleNotice(Arc<BundleNotice>, Option<Box<RelayTask>>) = 17,
        /// A copy of a bundle. It means nothing without a notice, and its sender is not trusted.
        RelayedBundle(Arc<Bundle>) = 18,
        /// A part of an announced bundle. Its sender is not trusted either.
        Shard(Shard) = 19,
        /// Asks for a `RelayedBundle` with this [`Bundle::compute_digest`].
        FetchBundle(Digest) = 20,
        /// Tells an aggregator that too few shards of its bundle have arrived.
        MissingShards {
            /// The bundle's [`Bundle::compute_digest`].
            digest: Digest,
            /// A bit for each missing shard index.
            mask: u64,
        } = 22,
        /// Publishes what the sender has measured about its links.
        LinkReport {
            /// The measurements.
            report: Arc<LinkReport>,
            /// If set, asks for a `LinkReportAck` with this value.
            nonce: Option<u64>,
        } = 23,
        /// Answers a `LinkReport`.
        LinkReportAck(u64) = 24,
        /// Follows a relay's task or probes a link, and asks for an `EchoReply` with this value.
        Echo(u64) = 80,
        /// Answers an `Echo`.
        EchoReply(u64) = 81,
        /// A `BundleNotice` that accompanies a shard. Its sender is not trusted.
        RelayedNotice(Arc<SignedNotice>) = 82,
        /// Asks for `RepairShards`, or else for a `RelayedBundle`.
        FetchShards {
            /// The bundle's [`Bundle::compute_digest`].
            digest: Digest,
            /// A bit for each requested shard index.
            mask: u64,
        } = 83,
        /// Answers `FetchShards`. Its sender is not trusted.
        RepairShards {
            /// The shards.
            #[borsh(deserialize_with = "decode_bounded_list::<_, { MAX_SHARD_COUNT as usize }>")]
            shards: Vec<Shard>,
        } = 84,
        /// Asks an aggregator for the `BundleNotice` with this root, and for its next ones.
        FetchNotice(Digest) = 85,
        /// Says that packets queue on the sender's link.
        Congested = 86,
        /// Says why the answer to a bundle is overdue. An endorsement or a refusal may still follow.
        Defer {
            /// The root of the bundle.
            root: Digest,
            /// The payers whose batches need a certificate, a block or funds that the sender lacks.
            payers: AccountSet,
        } = 29,
        /// Asks for an endorsement of a bundle that the sender sent earlier, without some payers.
        Reduce {
            /// The root of the whole bundle.
            root: Digest,
            /// The omitted payers, in increasing order. With a proof, every aggregator excludes one.
            #[borsh(deserialize_with = "decode_bounded_list::<_, MAX_BUNDLE_BATCHES>")]
            omitted: Vec<Objection>,
        } = 50,
        /// Answers a payer's `Submit`, so that it can time its next batch.
        Queued {
            /// The index of the batch.
            index: u64,
            /// When it arrived, and when bundles leave.
            report: TickReport,
        } = 51,
        /// Names the members that get the shares of the sender's bundles.
        Collectors(Arc<CollectorPlan>) = 52,
        /// Certifies a bundle of an aggregator that has named the sender as a collector.
        CollectedCertificate {
            /// The sender of the bundle.
            aggregator: AccountId,
            /// The certificate.
            certificate: Arc<Certificate>,
            /// As in `Certificate`.
            time_ms: u64,
        } = 53,
        /// The `ResignUntil` of format version 8, which covers a fixed number of turns from its arrival.
        Resign = 54,
        /// Gives up the sender's turn, because its rounds are slow or its machine has no CPU time to spare.
        ResignUntil {
            /// The first turn that it takes again.
            until_turn: u64,
        } = 111,
        /// Passes a collector's shares to the collector of another group.
        PartialSum(Arc<PartialSum>) = 55,
        /// Asks an aggregator to prefer other relays and collectors.
        Busy {
            /// The percentage of the sender's recent CPU time that was idle.
            idle_percent: u8,
        } = 104,
    }
}

impl MessageLimits for AggregationMessage {
    fn get_traffic(&self) -> Traffic {
        let (name, class, lifetime_ms) = match self {
            Self::Submit(_) => ("submit", Bundles, ROUND_LIFETIME_MS),
            Self::Bundle(_) => ("bundle", Bundles, ROUND_LIFETIME_MS),
            Self::BundleNotice(..) => ("bundle_notice", Bundles, ROUND_LIFETIME_MS),
            Self::Reduce { .. } => ("reduce", Bundles, ROUND_LIFETIME_MS),
            Self::Shard(_) => ("shard", Bundles, ROUND_LIFETIME_MS),
            Self::RelayedNotice(_) => ("relayed_notice", Bundles, ROUND_LIFETIME_MS),
            Self::Echo(_) => ("echo", Bundles, ROUND_LIFETIME_MS),
            Self::EchoReply(_) => ("echo_reply", Control, ROUND_LIFETIME_MS),
            Self::Certificate { .. } => ("certificate", Bundles, LIFETIME_MS),
            Self::CollectedCertificate { .. } => {
                ("collected_certificate", Bundles, ROUND_LIFETIME_MS)
            }
            Self::Collectors(_) => ("collectors", Control, ROUND_LIFETIME_MS),
            Self::PartialSum(_) => ("partial_sum", Control, ROUND_LIFETIME_MS),
            Self::Busy { .. } => ("busy", Control, ROUND_LIFETIME_MS),
            Self::Resign | Self::ResignUntil { .. } => ("resign", Control, LIFETIME_MS),
            Self::Queued { .. } => ("queued", Control, ROUND_LIFETIME_MS),
            Self::Endorse { .. } => ("endorse", Control, LIFETIME_MS),
            Self::Refuse { .. } => ("refuse", Control, LIFETIME_MS),
            Self::Defer { .. } => ("defer", Control, ROUND_LIFETIME_MS),
            Self::FetchBundle(_) => ("fetch_bundle", Control, ROUND_LIFETIME_MS),
            Self::FetchShards { .. } => ("fetch_shards", Control, ROUND_LIFETIME_MS),
            Self::Congested => ("congested", Control, ROUND_LIFETIME_MS),
            Self::FetchNotice(_) => ("fetch_notice", Control, ROUND_LIFETIME_MS),
            Self::RepairShards { .. } => ("repair_shards", Repair, COPY_LIFETIME_MS),
            Self::MissingShards { .. } => ("missing_shards", Control, ROUND_LIFETIME_MS),
            Self::LinkReport { .. } => ("link_report", Control, LIFETIME_MS),
            Self::LinkReportAck(_) => ("link_report_ack", Control, ROUND_LIFETIME_MS),
            Self::RelayedBundle(_) => ("relayed_bundle", Repair, COPY_LIFETIME_MS),
        };
        Traffic { name, class, lifetime_ms }
    }

    fn get_bound(&self, member_count: usize) -> Bound {
        let list_bytes = LIST_ITEM_BYTES * member_count;
        let (variable_bytes, work) = match self {
            // One batch per payer is queued, and bundled on that payer's share of bytes.
            Self::Submit(_) => (BATCH_BYTES, Verification { base_cost_us: BATCH_COST_US }),
            // One pairing each. Certified bundles that are ahead of the cut are kept up to 8 MiB.
            Self::Certificate { .. } | Self::CollectedCertificate { .. } => {
                (0, Verification { base_cost_us: 0 })
            }
            // Three per sender, or 32 of an expected one, and 32 MiB in all are held for 20 s, and examined in turns.
            Self::Bundle(_) => (MAX_BUNDLE_BYTES + list_bytes, Paced),
            // Hashed, and then dropped unless it counts as the `Bundle` of a notice.
            Self::RelayedBundle(_) => (MAX_BUNDLE_BYTES + list_bytes, Linear),
            // 12 MiB per sender is awaited for 10 s. Decoding and forwarding have a rate per expected
            // aggregator, and one for all others, beyond which the bundle is fetched.
            Self::BundleNotice(..) => (MAX_PEER_MESSAGE_BYTES, Paced),
            // Hashed once. Without a notice, it is kept for 2 s in the sender's equal share of memory.
            Self::Shard(_) | Self::RepairShards { .. } => (MAX_SHARD_BYTES, Linear),
            // One per sender, round and epoch. An invalid share costs a bisection, and bans its sender.
            Self::Endorse { .. } => (0, Paced),
            // One per sender and round. A checked signature excludes its payer, or ends the message.
            Self::Refuse { .. } => (LIST_ITEM_BYTES * MAX_BUNDLE_BATCHES, Linear),
            // Four per bundle are examined, each like a bundle. The others are dropped.
            Self::Reduce { .. } => (LIST_ITEM_BYTES * MAX_BUNDLE_BATCHES, Paced),
            // One is kept per sender and round.
            Self::Defer { .. } => (6 * MAX_BUNDLE_BATCHES, Linear),
            // One answer per sender and bundle. A bundle is split into shards once.
            Self::FetchBundle(_) | Self::FetchShards { .. } => (0, Paced),
            // Ten signatures per second and sender are checked. A valid one counts as a `BundleNotice`.
            Self::RelayedNotice(_) => (0, Paced),
            // An answer is as long as its request.
            Self::Echo(_) | Self::EchoReply(_) => (0, Linear),
            // Each replaces the sender's previous one.
            Self::LinkReport { .. } | Self::Collectors(_) => (list_bytes, Linear),
            // One is kept per collector, round and epoch. An invalid one costs a few pairings. After ten, the
            // sender's sums for that aggregator are dropped.
            Self::PartialSum(_) => (0, Paced),
            Self::Congested | Self::LinkReportAck(_) | Self::Queued { .. } => (0, Linear),
            // Each replaces the previous one, and relieves only the sender.
            Self::Busy { .. } => (0, Linear),
            // Affects only what the sender gets.
            Self::MissingShards { .. }
            | Self::FetchNotice(_)
            | Self::Resign
            | Self::ResignUntil { .. } => (0, Linear),
        };
        Bound::new(variable_bytes, work)
    }
}
