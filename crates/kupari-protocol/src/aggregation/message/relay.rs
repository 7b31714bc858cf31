//! How a large bundle travels through relays.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kupari_types::crypto::Signature;
use kupari_types::encoding::decode_member_list;
use kupari_types::{AccountId, Digest, Domain, MemberSet, Membership, MerkleProof};

/// The largest [`Shard::bytes`].
pub(crate) const MAX_SHARD_BYTES: usize = 2 * crate::message::MAX_BUNDLE_BYTES;

/// Bounds the work of decoding, which grows with the cube of the count.
pub(crate) const MAX_SHARD_COUNT: u8 = 64;

/// What every member gets instead of a large bundle.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BundleNotice {
    /// The root that a certificate will name.
    pub root: Digest,
    /// The bundle's [`Bundle::compute_digest`](crate::message::Bundle::compute_digest).
    pub digest: Digest,
    /// The shards of the compact bundle.
    pub layout: ShardLayout,
    /// The aggregator's estimate of the ledger's time, raised above that of its previous notice.
    pub sequence: u64,
}

impl BundleNotice {
    /// Returns what an aggregator signs so that relays can forward this notice.
    pub fn get_signed_message(&self, membership: &Membership) -> Digest {
        Digest::compute(Domain::NoticeSignature, &(membership.config.network_id(), self))
    }
}

/// A notice that a relay forwards with its shard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedNotice {
    /// The signer.
    pub aggregator: AccountId,
    /// The notice.
    pub notice: BundleNotice,
    /// The signature of [`BundleNotice::get_signed_message`].
    pub signature: Signature,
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
    /// The shards to forward.
    #[borsh(deserialize_with = "decode_member_list")]
    pub shards: Vec<Shard>,
    /// The members to forward them to.
    pub recipients: MemberSet,
    /// The aggregator's signature, with which the relay forwards the notice.
    pub signature: Option<Signature>,
}
