//! The calls that a member's own clients make, independent of HTTP.
//!
//! The leader executes every [`Request`]; another node forwards it. A [`Response`] reflects only
//! committed state, and includes everything that the leader had decided before the request.

mod balance;
mod event;
mod listing;
mod path_id;
mod payment;
mod quoted_key;
mod statement;
mod status;
mod view;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::{MemberId, Receipt};

pub use self::balance::*;
pub use self::event::*;
pub use self::listing::*;
pub use self::path_id::*;
pub use self::payment::*;
pub use self::quoted_key::*;
pub use self::statement::*;
pub use self::status::*;
pub use self::view::*;

/// The largest number of payments in one [`Request::Submit`].
pub const MAX_SUBMIT_PAYMENTS: usize = 10_000;
/// The largest `limit` of a [`Request::GetEvents`].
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

/// A client's call.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Accepts payments in order. Answered with [`Response::Submitted`] once they are durable
    /// and either none is still queued or pending or `wait_ms` has passed.
    Submit {
        /// The payments. Each stands alone.
        payments: Vec<PaymentRequest>,
        /// How long to wait for a final status.
        wait_ms: u32,
    },
    /// Answered with [`Response::Payment`].
    GetPayment {
        /// The payment's id.
        id: String,
    },
    /// Cancels a payment if it is queued. Answered with [`Response::Payment`] in any status. After
    /// [`RequestError::NotFound`], a payment with this id is cancelled as it arrives. If the client
    /// may mean a payment with another id, that payment is the answer instead, and is not cancelled.
    Cancel {
        /// The payment's id.
        id: String,
        /// Whether the client has the permission. Without it, a withdrawal stays unchanged.
        may_cancel_withdrawal: bool,
    },
    /// Answered with [`Response::Events`] once there is an event or `wait_ms` has passed.
    GetEvents {
        /// Where to start.
        after: EventStart,
        /// The largest number of events to return.
        limit: u32,
        /// How long to wait for the first event.
        wait_ms: u32,
    },
    /// Answered with [`Response::Receipt`] for a payment that this member sent or received.
    GetReceipt {
        /// The payment's payer.
        payer: MemberId,
        /// The payment's sequence number.
        sequence: u64,
    },
    /// Starts fetching the batch that a receipt proves. Answered with [`Response::Done`].
    ImportReceipt(Box<Receipt>),
    /// Answered with [`Response::Balance`].
    GetBalance,
    /// Submits a checkpoint now. Answered with [`Response::Done`] when it is sent to the ledger.
    Settle,
    /// Answered with [`Response::MemberStatus`].
    GetMemberStatus,
    /// Answered with [`Response::Listing`].
    List(ListQuery),
    /// Stops the forgotten payments to `payee` from causing [`HoldReason::Confirmation`] and
    /// [`Failure::PossibleDuplicate`]. Answered with [`Response::Done`].
    Reconcile {
        /// A member, or the ledger. The member itself stands for its forgotten failed ids.
        payee: MemberId,
    },
    /// Replaces or removes the low-balance alert. Answered with [`Response::Balance`].
    SetBalanceAlert {
        /// The new alert.
        alert: Option<BalanceAlert>,
        /// If set, any other [`Balance::alert_version`] causes [`RequestError::AlertChanged`].
        expected_version: Option<AlertVersion>,
    },
    /// Ends the [`HoldReason::Confirmation`] of a payment. Answered with [`Response::Payment`] in any status.
    Confirm {
        /// The payment's id.
        id: String,
    },
    /// Makes a member that abstains after a rollback vote again. It then counts toward f.
    EndAbstention,
    /// A [`Request::Submit`] of one payment whose id is the content of a quoted idempotency key.
    SubmitWithQuotedKey {
        /// The payment.
        payment: Box<PaymentRequest>,
        /// The key with its quotes. It replaces an unused id if a cancellation has named it.
        quoted_key: String,
        /// How long to wait for a final status.
        wait_ms: u32,
    },
    /// Answered with [`Response::IdFailures`]: for each id that has no payment, how a payment with
    /// it would fail at once. The answer waits until a quorum has any failure of these ids.
    FindIdFailures(Vec<String>),
    /// A [`Request::Submit`] of one payment that the client has compared with the earlier ones.
    SubmitChecked {
        /// The payment.
        payment: Box<PaymentRequest>,
        /// With a new id, any other [`Listing::check_version`] causes [`RequestError::CheckOutdated`].
        check_version: CheckVersion,
        /// How long to wait for a final status.
        wait_ms: u32,
    },
    /// A [`Request::Submit`] of the unfinished payments of a log that a node has given up. Each one
    /// with a new id gets [`HoldReason::Confirmation`], like a payment of a restored queue. Those to a
    /// reconciled payee or with a backed-up failure are dropped, and have no result.
    Requeue(Vec<PaymentRequest>),
}

impl Request {
    /// Returns how long the leader may hold the request for a final status or an event.
    pub fn get_wait_ms(&self) -> u64 {
        match *self {
            Self::Submit { wait_ms, .. }
            | Self::SubmitWithQuotedKey { wait_ms, .. }
            | Self::SubmitChecked { wait_ms, .. }
            | Self::GetEvents { wait_ms, .. } => wait_ms.min(MAX_WAIT_MS).into(),
            _ => 0,
        }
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
}

/// Why a [`Request`] failed as a whole.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum RequestError {
    /// Retryable. A [`Request::Submit`] may or may not have taken effect. The text is a noun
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
}

impl RequestError {
    /// Returns the answer to a request that a change of the member's leader interrupts.
    pub(crate) fn create_leader_change() -> Self {
        Self::NotReady("a change of its leader to complete".to_owned())
    }

    /// Returns the answer to a request whose result may be a payment that the member has forgotten.
    pub(crate) fn create_forgotten_payments() -> Self {
        let reason = "the recovery or reconciliation of the payments that it forgot in a rollback, \
                      which this request may be about";
        Self::NotReady(reason.to_owned())
    }

    /// Returns the answer to a request that the leader has not answered in time.
    pub fn create_leader_timeout() -> Self {
        Self::NotReady("a response from its leader".to_owned())
    }
}

/// An accepted payment of a [`Request::Submit`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Submission {
    /// The payment.
    pub payment: PaymentView,
    /// Whether the id had been accepted before.
    pub is_replay: bool,
}
