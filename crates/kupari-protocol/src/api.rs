//! The calls that a member's own clients make, independent of HTTP.
//!
//! The leader executes every [`Request`]; another node forwards it. A [`Response`] reflects only
//! committed state, and includes everything that the leader had decided before the request.

mod access;
mod balance;
mod controls;
mod event;
mod listing;
mod path_id;
mod payment;
mod quoted_key;
mod statement;
mod status;
mod view;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::Receipt;

pub use self::access::*;
pub use self::balance::*;
pub use self::controls::*;
pub use self::event::*;
pub use self::listing::*;
pub use self::path_id::*;
pub use self::payment::*;
pub use self::quoted_key::*;
pub use self::statement::*;
pub use self::status::*;
pub use self::view::*;
pub use crate::access::request::AccessRequest;
pub use crate::clients::request::AccountRequest;
pub use crate::feed::request::FeedRequest;
use crate::formats::define_tagged_union;
pub use crate::payments::request::QueueRequest;

/// The largest number of payments in one [`QueueRequest::Submit`].
pub const MAX_SUBMIT_PAYMENTS: usize = 10_000;
/// The largest `limit` of a [`FeedRequest::GetEvents`].
pub const MAX_EVENT_LIMIT: u32 = 10_000;
/// The memory that a page of events may use for each unit of its `limit`, as a value or as JSON.
/// A page of long texts ends early, but has at least one event.
pub const EVENT_BYTES: usize = 1_024;
/// The largest `limit` of a [`ListQuery`].
pub const MAX_LIST_LIMIT: u32 = 2_000;
/// The largest `wait_ms`.
pub const MAX_WAIT_MS: u32 = 60_000;
/// How long a payment without `expires_at_ms` stays queued once it is due.
pub const DEFAULT_EXPIRY_MS: u64 = 24 * 60 * 60 * 1_000;
/// How long a call waits for the member's other nodes.
pub(crate) const COMMIT_TIMEOUT_MS: u64 = 5_000;

/// Pairs a [`Response`] with its [`Request`]. Unique within one run of a node.
pub type RequestId = u64;

define_tagged_union! {
    /// A client's call.
    #[derive(Clone, PartialEq, Eq)]
    pub enum Request {
        Queue(QueueRequest),
        Feed(FeedRequest),
        Account(AccountRequest),
        Access(AccessRequest),
    }
}

impl Request {
    /// Returns how long the leader may hold the request for a final status or an event.
    pub fn get_wait_ms(&self) -> u64 {
        let wait_ms = match self {
            Self::Queue(request)
            | Self::Access(AccessRequest::Execute(_, Operation::Queue(request))) => {
                match *request {
                    QueueRequest::Submit { wait_ms, .. }
                    | QueueRequest::SubmitWithQuotedKey { wait_ms, .. }
                    | QueueRequest::SubmitCheckedBulk { wait_ms, .. }
                    | QueueRequest::SubmitChecked { wait_ms, .. } => wait_ms,
                    _ => 0,
                }
            }
            Self::Feed(FeedRequest::GetEvents { wait_ms, .. }) => *wait_ms,
            _ => 0,
        };
        wait_ms.min(MAX_WAIT_MS).into()
    }
}

/// The successful result of a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "each variant is documented at its request")]
pub enum Response {
    Submitted(Vec<Result<Submission, PaymentError>>),
    Payment(PaymentView),
    Events { events: Vec<Event>, next_cursor: Cursor },
    Receipt(Box<Receipt>),
    Balance(Balance),
    MemberStatus(MemberStatus),
    Listing(Listing),
    Done,
    IdFailures(Vec<Option<Failure>>),
    Token(Box<Token>),
    Tokens(Option<TokenList>),
    LimitErrors(Vec<Option<PaymentError>>),
    AncestorProof(Option<Box<kupari_types::AncestorProof>>),
    HistoryPosition(crate::history::HistoryPosition),
    TimestampedChunk(Option<Box<crate::history::timestamps::TimestampedChunk>>),
    UncheckedPayments(Vec<PaymentRequest>),
    RevocationVersion(RevocationVersion),
}

/// Why a [`Request`] failed as a whole.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum RequestError {
    /// Retryable. A [`QueueRequest::Submit`] may or may not have taken effect. The text is a noun
    /// phrase, like every `waiting_on`.
    #[error("the member is not ready: waiting for {0}")]
    NotReady(String),
    /// Retryable. Nothing took effect.
    #[error("too many requests are in progress")]
    Overloaded,
    #[error("not found")]
    NotFound,
    #[error(
        "the cursor is not in this member's history, which may have been restored from a backup"
    )]
    UnknownCursor,
    #[error("invalid receipt: {0}")]
    InvalidReceipt(String),
    /// Retryable. Nothing took effect.
    #[error("another request has changed the alert meanwhile")]
    AlertChanged,
    /// Nothing took effect.
    #[error("the check with this check_version may have missed another payment; repeat the check")]
    CheckOutdated,
    #[error(transparent)]
    Access(#[from] AccessError),
    /// No payment of an atomic request was accepted, because of the one at this index.
    #[error("{1}")]
    AtomicRow(u32, PaymentError),
    /// Since format version 9. Retryable. Nothing took effect.
    #[error("a token has been revoked meanwhile")]
    RevocationIntervened,
    /// Since format version 9. Nothing took effect, because the client may mean the payment with this id.
    #[error("a proxy that decodes paths also turns the id of the payment {0:?} into this one")]
    AmbiguousId(String),
}

impl RequestError {
    /// Returns the answer to a request that a change of the member's leader interrupts.
    pub(crate) fn create_leader_change() -> Self {
        Self::NotReady("a change of its leader to complete".to_owned())
    }

    /// Returns the answer to a request whose result depends on the copies of a lost sole writer.
    pub fn create_awaited_copies() -> Self {
        let reason = "other members to return the payments and tokens that a rollback has lost";
        Self::NotReady(reason.to_owned())
    }

    /// Returns the answer to a request whose result may be a payment that the member has forgotten.
    pub(crate) fn create_forgotten_payments() -> Self {
        let reason = "the recovery or reconciliation of the payments that it forgot in a rollback, \
                      which this request may be about";
        Self::NotReady(reason.to_owned())
    }

    /// Returns the answer to a request whose token may have expired.
    pub fn create_uncertain_expiry() -> Self {
        Self::NotReady("the other members' clocks to show whether the token has expired".to_owned())
    }

    /// Returns the answer to a request that the leader has not answered in time.
    pub fn create_leader_timeout() -> Self {
        Self::NotReady("a response from its leader".to_owned())
    }
}

/// An accepted payment of a [`QueueRequest::Submit`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Submission {
    /// The payment.
    pub payment: PaymentView,
    /// Whether the id had been accepted before.
    pub is_replay: bool,
}
