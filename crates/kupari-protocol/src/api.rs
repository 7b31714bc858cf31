//! The calls that a member's own clients make, independent of HTTP.
//!
//! The leader executes every [`Request`]; another node forwards it. A [`Response`] reflects only
//! committed state, and is never older than a response that was returned before the request.

mod event;
mod payment;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::{MemberId, Receipt, Remittance};

pub use self::event::{
    BalanceAlert, BalanceCrossing, Cursor, Event, EventBody, EventStart, MissingRange, Rollback,
};
pub use self::payment::{
    FundsPolicy, PaymentError, PaymentOptions, PaymentRequest, Priority, SparseOptions,
};
use crate::history::HistoryPosition;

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
    /// Cancels a payment if it is queued. Answered with [`Response::Payment`] in any status.
    Cancel {
        /// The payment's id.
        id: String,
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
    /// Stops refusing payments to `payee` as [`Failure::PossibleDuplicate`]. Answered with
    /// [`Response::Done`].
    Reconcile {
        /// A member, or the ledger.
        payee: MemberId,
    },
    /// Replaces or removes the low-balance alert. Answered with [`Response::Balance`].
    SetBalanceAlert(Option<BalanceAlert>),
}

impl Request {
    /// Returns how long the leader may hold the request for a final status or an event.
    pub fn get_wait_ms(&self) -> u64 {
        match *self {
            Self::Submit { wait_ms, .. } | Self::GetEvents { wait_ms, .. } => {
                wait_ms.min(MAX_WAIT_MS).into()
            }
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
}

impl RequestError {
    /// Returns the answer to a request that a change of the member's leader interrupts.
    pub(crate) fn create_leader_change() -> Self {
        Self::NotReady("a change of its leader to complete".to_owned())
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

/// One of the member's own payments.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentView {
    /// The id and reference.
    pub remittance: Remittance,
    /// The payee.
    pub payee: MemberId,
    /// Minor units.
    pub amount: u64,
    /// The options of the request. The defaults, if they were lost with the member's disks.
    pub options: SparseOptions,
    /// When the member accepted the payment, or recovered it from its payee.
    pub accepted_at_ms: u64,
    /// The progress of the payment.
    pub status: PaymentStatus,
}

/// The progress of a payment. It moves only forward, and fails only from `Queued`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are self-describing")]
pub enum PaymentStatus {
    /// Durable, without a sequence number. `shortfall` is the amount less the available balance.
    Queued { waiting_on: WaitingOn, expires_at_ms: u64, shortfall: u64 },
    /// In a batch that is signed and waits for a quorum.
    Pending { sequence: u64 },
    /// Certified, and so final.
    Saved { sequence: u64 },
    /// Included in the ledger's matured cut.
    Settled { sequence: u64 },
    /// Never to be paid.
    Failed(Failure),
}

/// Why a payment is still queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum WaitingOn {
    /// The amount exceeds the available balance.
    Funds,
    /// The member's previous batch is not certified yet.
    EarlierPayment,
    /// The member lost its disks, and the payee has not yet said which payments it received.
    Recovery,
    /// The payment's `process_after_ms` is in the future.
    ProcessAfter,
    /// The payment predates a [`Rollback`], and no client has submitted it again.
    Confirmation,
}

/// Why a payment will never be paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Failure {
    /// A client cancelled it.
    Cancelled,
    /// It was still queued at its expiry time.
    Expired,
    /// Refused under [`FundsPolicy::Refuse`].
    InsufficientFunds,
    /// Refused because the member's account is closing or closed.
    AccountClosed,
    /// Refused because the total paid to this payee would exceed `u64::MAX`.
    TotalOverflow,
    /// Not signed again after a restore, because the chain holds a payment to this payee whose id
    /// nobody could provide, and it may be this one.
    PossibleDuplicate,
}

/// The member's funds, in minor units.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Balance {
    /// `saved - pending_out`.
    pub available: u128,
    /// The sum of the pending payments.
    pub pending_out: u128,
    /// The sum of the queued payments.
    pub queued: u128,
    /// Deposits plus saved inflow, minus saved outflow and releases.
    pub saved: u128,
    /// The balance in the ledger's matured cut.
    pub settled: u128,
    /// The bond.
    pub bond: u64,
    /// `available - queued`, or 0 if the ledger would not pay out a withdrawal.
    pub withdrawable: u128,
    /// The saved incoming payments that are not in the feed yet.
    pub unreported: u128,
    /// The latest ledger block that the member has seen.
    pub ledger_height: u64,
    /// The end of the feed.
    pub cursor: Cursor,
    /// The leader's Unix time.
    pub time_ms: u64,
    /// The low-balance alert, and whether the balance is low.
    pub alert: Option<(BalanceAlert, bool)>,
}

/// The leader's view of the member.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemberStatus {
    /// Why the member cannot pay, or `None` if it can.
    pub waiting_on: Option<String>,
    /// Whether the member accepts payments into its queue. It may do so while it cannot pay.
    pub is_accepting: bool,
    /// Whether the member endorses bundles.
    pub is_endorsing: bool,
    /// The number of connected members, including this one.
    pub connected_member_count: u16,
    /// The member to which the next batch goes.
    pub aggregator: MemberId,
    /// The sequence number after the member's last saved one.
    pub next_sequence: u64,
    /// The number of queued payments.
    pub queued_count: u32,
    /// The number of pending payments.
    pub pending_count: u32,
    /// When the oldest queued payment was accepted.
    pub oldest_queued_ms: Option<u64>,
    /// When the oldest pending payment was accepted.
    pub oldest_pending_ms: Option<u64>,
    /// The number of payers whose saved payments are not all in the event feed yet.
    pub incomplete_feed_count: u16,
    /// Outgoing payments that the member lost with its disks and has not got back.
    pub unrecovered: Vec<MissingRange>,
}

/// Selects queued and pending payments by their queue indexes, which count acceptances.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListQuery {
    /// Selects the queue indexes below this one if `is_descending`, and otherwise the rest.
    pub boundary_queue_index: u64,
    /// Whether the latest queue index comes first.
    pub is_descending: bool,
    /// The largest number of payments. With 0, the query is also answered during recovery.
    pub limit: u32,
}

/// What a reader of the history needs from the state, all as of one instant.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Listing {
    /// The selected payments with their queue indexes.
    pub unfinished: Vec<(u64, PaymentView)>,
    /// The end of the history.
    pub history_end: HistoryPosition,
    /// For each payer, the sequence number below which its payments are settled.
    pub settled_next_sequences: Vec<u64>,
    /// For each payer, the sum that the history has recorded or given up on.
    pub received_totals: Vec<u64>,
    /// The same for each payee, the ledger last.
    pub sent_totals: Vec<u64>,
}
