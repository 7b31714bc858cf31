//! What the leaders of different members send each other.
//!
//! The transport authenticates the sender and nothing else. Any message may be lost, repeated or
//! false, and handlers verify whatever they keep.

mod failover;
mod traffic;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::crypto::Endorsement;
use kupari_types::encoding::decode_member_list;
use kupari_types::{
    Batch, Certificate, CertifiedHeader, Digest, Head, MemberId, MemberSet, RemittanceProof,
    SignedHeader,
};

pub use crate::aggregation::message::links::*;
pub use crate::aggregation::message::relay::*;
pub use crate::catch_up::message::cut::*;
pub use crate::catch_up::message::recovery::*;
pub use crate::chain::message::bundle::*;
pub use crate::feed::message::receipts::*;
pub use crate::payments::message::failures::*;
pub use crate::payments::message::funds::*;
pub use failover::{FailoverMessage, Register, SignedRequest, WitnessMessage};

/// The largest encoded [`PeerMessage`]: a full cut of 1,024 members plus the recent batches.
pub const MAX_PEER_MESSAGE_BYTES: usize = 16 << 20;
/// The largest sum of [`Batch::estimate_size`] in a bundle.
pub const MAX_BUNDLE_BYTES: usize = 4 << 20;

/// A message between members.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PeerMessage {
    /// Asks the receiver to aggregate a batch. Any member may submit any payer's batch.
    Submit(Arc<Batch>),
    /// Gives a payee its remittances from the sender's batch at `index`.
    Remittances {
        /// The index of the batch.
        index: u64,
        /// The remittances.
        proof: RemittanceProof,
    },
    /// Asks for an endorsement.
    Bundle(Arc<Bundle>),
    /// Answers a bundle.
    Endorse {
        /// The root of the bundle.
        root: Digest,
        /// The sender's signature.
        endorsement: Endorsement,
    },
    /// Answers a bundle.
    Refuse {
        /// The root of the bundle.
        root: Digest,
        /// The batches that the sender cannot endorse.
        #[borsh(deserialize_with = "decode_member_list")]
        objections: Vec<Objection>,
    },
    /// Certifies a bundle that the sender sent earlier.
    Certificate {
        /// The certificate.
        certificate: Arc<Certificate>,
        /// The sender's estimate of the ledger's time, by which the receivers agree on whose turn is next.
        time_ms: u64,
    },
    /// Certifies a header on which the receiver may hold a lock. Answered with `Announce`.
    Certified(Box<CertifiedHeader>),
    /// Says that the sender's heads have at least these indexes.
    Announce(Vec<(MemberId, u64)>),
    /// Asks for the part of the receiver's cut that the sender lacks.
    CutRequest(CutRequest),
    /// Answers a `CutRequest`.
    CutReply(CutUpdate),
    /// Asks what the recovering sender has signed, and which heads it lacks.
    LockQuery {
        /// Tells this recovery from earlier ones.
        nonce: u64,
        /// The index of each payer's head in the sender's cut, in member order.
        indexes: Vec<u64>,
        /// The end of the sender's log of failed ids.
        failure_end: FailurePosition,
    },
    /// Answers a `LockQuery`.
    LockReport(LockReport),
    /// Asks for receipts of payments between the sender and the receiver.
    ReceiptQuery(ReceiptQuery),
    /// Answers a `ReceiptQuery`.
    ReceiptPage(ReceiptPage),
    /// Shows signed headers that the sender has released, for comparison with the receiver's.
    Audit(Arc<Vec<SignedHeader>>),
    /// Asks whether the receiver could aggregate.
    Probe,
    /// Answers a `Probe`.
    ProbeReply {
        /// Whether the sender endorses, and is connected to a quorum.
        is_serving: bool,
    },
    /// Asks for an endorsement of a bundle that comes through relays. A relay also gets its task.
    BundleNotice(Arc<BundleNotice>, Option<Box<RelayTask>>),
    /// A copy of a bundle. It means nothing without a notice, and its sender is not trusted.
    RelayedBundle(Arc<Bundle>),
    /// A part of an announced bundle. Its sender is not trusted either.
    Shard(Shard),
    /// Asks for a `RelayedBundle` with this [`Bundle::compute_digest`].
    FetchBundle(Digest),
    /// Lets the receiver check its own clock and the ledger's.
    Time {
        /// What the sender's own clock shows.
        unix_ms: u64,
    },
    /// Tells an aggregator that too few shards of its bundle have arrived.
    MissingShards {
        /// The bundle's [`Bundle::compute_digest`].
        digest: Digest,
        /// A bit for each missing shard index.
        mask: u64,
    },
    /// Publishes what the sender has measured about its links.
    LinkReport {
        /// The measurements.
        report: Arc<LinkReport>,
        /// If set, asks for a `LinkReportAck` with this value.
        nonce: Option<u64>,
    },
    /// Answers a `LinkReport`.
    LinkReportAck(u64),
    /// Asks for a header that names a block, because the sender abstains on the receiver until then.
    NameBlock {
        /// The first block after the sender's rollback.
        height: u64,
    },
    /// Asks the receiver to store the sender's latest failed ids.
    FailedIds {
        /// The entries that the receiver lacks, or none if the sender does not know which it has.
        suffix: FailureLog,
        /// Whether a cancellation may be waiting for the answer.
        is_urgent: bool,
    },
    /// Goes to every connected node of the recipient, whether or not it leads.
    Failover(Box<FailoverMessage>),
    /// Shows a certified header, for comparison with the receiver's.
    AuditHead(Arc<Head>),
    /// Says why the answer to a bundle is overdue. An endorsement or a refusal may still follow.
    Defer {
        /// The root of the bundle.
        root: Digest,
        /// The payers whose batches need a certificate, a block or funds that the sender lacks.
        payers: MemberSet,
    },
    /// Asks for the latest block that the receiver has observed, to check the ledger's answer.
    HeightQuery {
        /// Drawn after the sender's rollback.
        nonce: u64,
    },
    /// Answers a `HeightQuery`.
    HeightReport {
        /// The value in the query.
        nonce: u64,
        /// The sender has endorsed no header that names a later block.
        height: u64,
    },
    /// Answers `FailedIds`.
    FailedIdsAck {
        /// The end of the sender's committed copy.
        end: FailurePosition,
        /// That copy, if the receiver may have forgotten some of it.
        copy: Option<FailureLog>,
    },
    /// Asks how far the ledger can be, because the sender has not reached it since it booted.
    HeightBoundQuery {
        /// Shows that the answer is younger than the query.
        nonce: u64,
    },
    /// Answers a `HeightBoundQuery`.
    HeightBound {
        /// The nonce of the query.
        nonce: u64,
        /// An upper bound on the ledger's height times the block interval.
        height_ms: u64,
    },
    /// Asks for the sender's funds, before it refuses a payment for lack of them.
    FundsQuery {
        /// Shows that the answer is younger than the payment.
        nonce: u64,
    },
    /// Answers a `FundsQuery`.
    FundsReport {
        /// The nonce of the query.
        nonce: u64,
        /// The receiver's funds.
        report: FundsReport,
    },
}
