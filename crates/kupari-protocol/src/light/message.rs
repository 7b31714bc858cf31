//! The messages between light nodes and gateways, and between members on their behalf.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kupari_types::crypto::Signature;
use kupari_types::encoding::decode_bounded_list;
use kupari_types::ledger::MAX_LIGHT_ROW_COUNT;
use kupari_types::{AccountId, Batch, CertifiedHeader, CutEntry, Digest, Head, Receipt};

use super::homes::MAX_ARCHIVE_COUNT;
use super::index_ranges::IndexRanges;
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
        /// A `Store` that also asks the gateway to pass the request's first batch to an aggregator.
        Submit {
            /// The batch and its texts.
            request: Arc<StoreRequest>,
            /// The members that get `request`.
            #[borsh(deserialize_with = "decode_bounded_list::<_, MAX_ARCHIVE_COUNT>")]
            archives: Vec<AccountId>,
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
        /// Passes a light node's request to a member's archive. Answered with a `Reply`.
        Archive(Arc<StoreRequest>) = 205,
        /// Goes to its source, through a gateway if a light node asks.
        Query(Query) = 206,
        /// Answers a `Query`, on the reverse path.
        Reply(QueryReply) = 207,
        /// Asks a gateway to send an `Archive` message to each of several members.
        Store {
            /// The contents of that message.
            request: Arc<StoreRequest>,
            /// Its recipients.
            #[borsh(deserialize_with = "decode_bounded_list::<_, MAX_ARCHIVE_COUNT>")]
            archives: Vec<AccountId>,
        } = 208,
        /// Asks a gateway to show every member the certificate of a payment to the account.
        ShowCertificate(Box<CertifiedHeader>) = 209,
        /// Goes from a member to all members, and from each payee's gateway to that payee.
        ReturnQuery(ReturnQuery) = 210,
        /// Answers a `ReturnQuery`, through the payee's gateway.
        Return {
            /// The member that has asked.
            payer: AccountId,
            /// The light account that answers.
            payee: AccountId,
            /// The query's nonce and a page of receipts, which only the two can create or read.
            ciphertext: Bytes,
        } = 211,
    }
}

/// A member's request for the receipts of its own payments to light accounts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReturnQuery {
    pub(crate) payer: AccountId,
    pub(crate) nonce: Digest,
    /// Each payee, with the sequence number at which its page starts.
    #[borsh(deserialize_with = "decode_bounded_list::<_, MAX_PAGE_LENGTH>")]
    pub(crate) payees: Vec<(AccountId, u64)>,
}

/// A light account's batch with its encrypted texts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Upload {
    pub(crate) batch: Arc<Batch>,
    /// For each row, the payee's total after the batch, and the details that both parties can decrypt.
    #[borsh(deserialize_with = "decode_bounded_list::<_, MAX_LIGHT_ROW_COUNT>")]
    pub(crate) rows: Vec<(u64, Bytes)>,
    /// The index of the **anchor**: the last header below this one that is neither a skip nor a seal, or 0.
    pub(crate) anchor_index: u64,
    /// The header's digest, `anchor_index` and the failures that the header makes final. Only the payer can
    /// decrypt or create this.
    pub(crate) private: Bytes,
}

/// One element of an archived chain.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainItem {
    pub(crate) upload: Arc<Upload>,
    /// The batch's certificate, which it may never get.
    pub(crate) head: Option<Arc<Head>>,
}

/// A light node's request that an archive store items, and report what it holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoreRequest {
    pub(crate) payer: AccountId,
    /// Prevents the replay of an earlier acknowledgement.
    pub(crate) nonce: Digest,
    /// Empty in an audit.
    #[borsh(deserialize_with = "decode_bounded_list::<_, MAX_PAGE_LENGTH>")]
    pub(crate) items: Vec<ChainItem>,
    /// The payer's signature of the other fields, so that no member can replace them in an archive.
    pub(crate) signature: Signature,
}

/// A member's statement that its archive has synced the items of a [`StoreRequest`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoreAck {
    /// That of the request.
    pub nonce: Digest,
    /// The indexes for which the archive needs no item.
    pub ranges: IndexRanges,
    /// Covers the payer and the other fields. The archive leaves it to the member's leader.
    pub signature: Option<Signature>,
}

/// A request to the history of a member or to its archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Query {
    /// The member that answers.
    pub(crate) source: AccountId,
    /// Selects the node whose archive answers: the leader for 0, and otherwise one of its siblings.
    pub(crate) node_offset: u8,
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

/// The answer to a [`Query`] or a [`StoreRequest`]. Its texts are encrypted, so anybody may ask for it.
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
    Stored(StoreAck),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct EncryptedPage {
    pub payer: AccountId,
    /// That of the query.
    pub from_sequence: u64,
    /// In sequence order: each receipt without its remittances, and their ciphertext.
    #[borsh(deserialize_with = "decode_bounded_list::<_, MAX_PAGE_LENGTH>")]
    pub receipts: Vec<(Receipt, Bytes)>,
    /// The source claims to have no other receipt between the query's sequence number and this one.
    pub next_sequence: u64,
}

impl MessageLimits for LightMessage {
    fn get_traffic(&self) -> Traffic {
        let (name, class) = match self {
            Self::Archive(_) => ("light_archive", Repair),
            Self::Reply(QueryReply { body: ReplyBody::Stored(_), .. }) => ("light_ack", Control),
            Self::Reply(_) | Self::Return { .. } => ("light_reply", Repair),
            Self::Query(_) | Self::ReturnQuery(_) => ("light_query", Control),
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
            Self::Return { .. } => (MAX_UPLOAD_BYTES, Linear),
            Self::Query(_) => (0, Paced),
            Self::ReturnQuery(_) => (MAX_PAGE_LENGTH * size_of::<(AccountId, u64)>(), Linear),
            // Members ignore these from each other.
            _ => (0, Linear),
        };
        Bound::new(variable_bytes, work)
    }
}
