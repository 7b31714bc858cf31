//! What the leaders of different members send each other.
//!
//! The transport authenticates the sender and nothing else. Any message may be lost, repeated or
//! false, and handlers verify whatever they keep.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kupari_types::crypto::Endorsement;
use kupari_types::encoding::decode_member_list;
use kupari_types::{
    Batch, Certificate, CertifiedHeader, CutEntry, Digest, Domain, Head, MemberId, MerkleProof,
    MerkleTree, PaymentList, Receipt, RemittanceProof, SignedHeader,
};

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
    /// Asks for the part of the receiver's cut that is ahead of these head indexes, in member order.
    CutRequest(Vec<u64>),
    /// Answers a `CutRequest`.
    CutReply(CutUpdate),
    /// Asks for the locks that the recovering sender lacks.
    LockQuery {
        /// Tells this recovery from earlier ones.
        nonce: u64,
        /// What the sender has.
        summary: Summary,
    },
    /// Answers a `LockQuery`.
    LockReport(LockReport),
    /// Asks for receipts of payments between the sender and the receiver.
    ReceiptQuery(ReceiptQuery),
    /// Answers a `ReceiptQuery`.
    ReceiptPage(ReceiptPage),
    /// Shows locks, in payer order, that the sender could not compare with the certified headers.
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
}

/// What an aggregator sends to every member instead of a large bundle.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BundleNotice {
    /// The root that a certificate will name.
    pub root: Digest,
    /// The bundle's [`Bundle::compute_digest`].
    pub digest: Digest,
    /// The shards of the compact bundle.
    pub layout: ShardLayout,
}

/// Describes the Reed-Solomon shards of one payload.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardLayout {
    /// The root of the Merkle tree over the shards.
    pub root: Digest,
    /// The size of the payload, without padding.
    pub payload_bytes: u32,
    /// The number of shards that restore the payload.
    pub data_count: u8,
    /// The number of all shards.
    pub total_count: u8,
}

/// One Reed-Solomon shard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shard {
    /// The [`ShardLayout::root`].
    pub root: Digest,
    /// The path to `root`. Its leaf index is the index of the shard.
    pub proof: MerkleProof,
    /// The contents.
    pub bytes: Bytes,
}

/// What an aggregator asks of a relay.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RelayTask {
    /// The shard to forward.
    pub shard: Shard,
    /// The indexes of the members to forward it to.
    pub recipients: Range<u16>,
}

/// Batches of different payers that are endorsed together.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bundle {
    /// The batches, in increasing order of payer.
    #[borsh(deserialize_with = "decode_member_list")]
    pub batches: Vec<Arc<Batch>>,
}

impl Bundle {
    /// Returns the tree whose root members endorse.
    pub fn build_tree(&self) -> MerkleTree {
        MerkleTree::new(self.batches.iter().map(|batch| *batch.digest()).collect())
    }

    /// Returns a digest that, unlike the root, also covers the signatures and payment lists.
    pub fn compute_digest(&self) -> Digest {
        Digest::compute(Domain::Bundle, self)
    }

    /// Returns the approximate encoded size, for size limits.
    pub fn estimate_size(&self) -> usize {
        self.batches.iter().map(|batch| batch.estimate_size()).sum()
    }

    /// Returns the batch of `payer`.
    pub fn find_batch(&self, payer: MemberId) -> Option<&Arc<Batch>> {
        let index = self.batches.binary_search_by_key(&payer, |batch| batch.header().payer).ok()?;
        Some(&self.batches[index])
    }
}

/// Why an endorser refuses one batch of a bundle.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Objection {
    /// The payer of the batch.
    pub payer: MemberId,
    /// Another header that the payer signed at that index. Without one, the endorser's head is
    /// past the batch or the payer's account is closing.
    pub conflict: Option<SignedHeader>,
}

/// A member's heads and locks, without their contents.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// The index of each payer's head, in member order.
    pub indexes: Vec<u64>,
    /// The digest of each lock, in member order. A lock's index is the head's plus one.
    #[borsh(deserialize_with = "decode_member_list")]
    pub locks: Vec<Option<Digest>>,
}

/// Brings the receiver's cut up to the sender's.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CutUpdate {
    /// Payers whose missing batches the sender no longer has.
    #[borsh(deserialize_with = "decode_member_list")]
    pub entries: Vec<CutEntry>,
    /// The missing batches of the other payers, in index order for each.
    pub batches: Vec<(Arc<Head>, PaymentList)>,
}

/// What a member knows that a recovering member does not.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LockReport {
    /// The nonce of the query.
    pub nonce: u64,
    /// The sender's heads that are ahead of the query's.
    pub later_heads: Vec<(MemberId, u64)>,
    /// The sender's locks above the query's heads that differ from the query's locks.
    #[borsh(deserialize_with = "decode_member_list")]
    pub locks: Vec<Arc<Batch>>,
    /// Whether `locks` was cut short to fit the message.
    pub is_truncated: bool,
}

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
}
