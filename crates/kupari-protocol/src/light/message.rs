//! The messages between light nodes and gateways, and between members on their behalf.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kupari_types::crypto::Signature;
use kupari_types::encoding::decode_bounded_list;
use kupari_types::ledger::MAX_LIGHT_ROW_COUNT;
use kupari_types::{AccountId, Batch, CutEntry, Head, Receipt};

use crate::formats::define_tagged_enum;
use crate::formats::limits::Work::{Linear, Paced};
use crate::formats::limits::{Bound, LIFETIME_MS, MAX_PEER_MESSAGE_BYTES, MessageLimits};
use crate::scheduler::Class::{Control, Repair};
use crate::scheduler::Traffic;

/// The largest message of a light node. It holds the texts of a full batch and of its failures.
pub const MAX_UPLOAD_BYTES: usize = 1 << 20;
/// The most receipts, or items of a chain, in one reply. Each may have a certificate of its own.
pub(crate) const MAX_PAGE_LENGTH: usize = 64;

define_tagged_enum! {
    /// A message about a light account.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub enum LightMessage {
        /// Asks a gateway for a `Status`.
        StatusQuery {
            /// The index of the head that the light node has.
            head_index: u64,
        } = 200,
        /// What the gateway's cut has about the account.
        Status {
            /// The account's head, if it is later than the node's.
            head: Option<CutEntry>,
            /// The total of each payer. Nothing proves them.
            incoming: Vec<(AccountId, u64)>,
        } = 201,
        /// Asks a gateway to archive a batch, and to pass it to an aggregator.
        Submit {
            /// The batch.
            upload: Arc<Upload>,
            /// Whether an earlier attempt has timed out.
            is_retry: bool,
        } = 202,
        /// The certificate of a batch of the account.
        Certified(Arc<Head>) = 203,
        /// Tells a payee, without proof, that a payer's total for it has grown.
        Notice {
            /// The payer.
            payer: AccountId,
            /// The new total.
            total: u64,
        } = 204,
        /// Gives a home gateway a batch for its archive.
        Archive(Arc<Upload>) = 205,
        /// Goes to its source, through a gateway if a light node asks.
        Query(Query) = 206,
        /// Answers a `Query`, on the reverse path.
        Reply(QueryReply) = 207,
    }
}

/// A light account's batch with its encrypted texts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Upload {
    pub(crate) batch: Arc<Batch>,
    /// For each row, the payee's total after the batch, and the details that both parties can decrypt.
    #[borsh(deserialize_with = "decode_bounded_list::<_, MAX_LIGHT_ROW_COUNT>")]
    pub(crate) rows: Vec<(u64, Bytes)>,
    /// The header's digest and the failures that it makes final, which only the payer can decrypt.
    pub(crate) failures: Bytes,
    /// The payer's signature of the other fields, so that no member can replace them in an archive.
    pub(crate) signature: Signature,
}

/// A request to the history of a member or to its archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Query {
    /// The member that answers.
    pub(crate) source: AccountId,
    pub(crate) requester: AccountId,
    pub(crate) subject: QuerySubject,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum QuerySubject {
    /// The payments of `payer` to the requester.
    Receipts { payer: AccountId, from_sequence: u64 },
    /// The requester's own chain.
    Chain { from_index: u64 },
}

/// The answer to a [`Query`]. Its texts are encrypted, so anybody may ask for it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QueryReply {
    pub(crate) source: AccountId,
    pub(crate) requester: AccountId,
    pub(crate) body: ReplyBody,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum ReplyBody {
    Receipts(EncryptedPage),
    Chain(#[borsh(deserialize_with = "decode_bounded_list::<_, MAX_PAGE_LENGTH>")] Vec<ChainItem>),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct EncryptedPage {
    pub payer: AccountId,
    /// In sequence order: each receipt without its remittances, and their ciphertext.
    #[borsh(deserialize_with = "decode_bounded_list::<_, MAX_PAGE_LENGTH>")]
    pub receipts: Vec<(Receipt, Bytes)>,
    /// The source claims to have no other receipt between the query's sequence number and this one.
    pub next_sequence: u64,
}

/// One element of an archived chain.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ChainItem {
    /// The certificate of a batch.
    Head(Arc<Head>),
    /// A batch, which may never have been certified.
    Upload(Arc<Upload>),
    /// A seal.
    Seal(CutEntry),
}

impl MessageLimits for LightMessage {
    fn get_traffic(&self) -> Traffic {
        let (name, class) = match self {
            Self::Archive(_) => ("light_archive", Repair),
            Self::Reply(_) => ("light_reply", Repair),
            Self::Query(_) => ("light_query", Control),
            _ => ("light_link", Control),
        };
        Traffic { name, class, lifetime_ms: LIFETIME_MS }
    }

    fn get_bound(&self, _member_count: usize) -> Bound {
        let (variable_bytes, work) = match self {
            // Verified on the archive's thread, whose queue is bounded.
            Self::Archive(_) => (MAX_UPLOAD_BYTES, Paced),
            // Forwarded, or dropped unless asked for.
            Self::Reply(_) => (MAX_PEER_MESSAGE_BYTES, Linear),
            Self::Query(_) => (0, Paced),
            // Members ignore these from each other.
            _ => (0, Linear),
        };
        Bound::new(variable_bytes, work)
    }
}
