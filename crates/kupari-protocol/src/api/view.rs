//! An accepted payment and its progress.

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::{AccountId, Remittance};

use super::{SparseOptions, StatementId};

/// One of the member's own payments.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentView {
    /// The id and reference.
    pub remittance: Remittance,
    /// The payee.
    pub payee: AccountId,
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
    Queued { waiting_on: WaitingOn, expires_at_ms: Option<u64>, shortfall: u64 },
    /// In a batch that is signed and waits for a quorum.
    Pending { sequence: u64 },
    /// Certified, and so final.
    Saved { sequence: u64 },
    /// Included in the ledger's matured cut. `statement` is `None` until the member has fetched it,
    /// if an earlier version saw the payment settle or the ledger has lost that settlement.
    Settled { sequence: u64, statement: Option<StatementId> },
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
    /// The payment's `process_after_ms` is in the future.
    ProcessAfter,
    /// The member was [rolled back](super::Rollback), or a client must act.
    Hold(HoldReason),
}

/// Why a payment is not batched even if it is due and funded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HoldReason {
    /// The member has forgotten payments to this payee, which has not returned their ids yet.
    Recovery,
    /// The member may have forgotten that it cancelled this id, or paid it with other fields. A
    /// [`QueueRequest::Confirm`](super::QueueRequest::Confirm) ends this hold.
    Confirmation,
    /// It exceeds its token's threshold, or that token was revoked.
    Approval,
    /// Its funds are reserved until a client releases it.
    Release,
    /// Its payee does not take its receipts, and the quota for copies of them is used up.
    Payee,
}

/// Why a payment will never be paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Failure {
    /// A client cancelled it.
    Cancelled,
    /// It was still queued at its expiry time.
    Expired,
    /// Refused under [`FundsPolicy::Refuse`](super::FundsPolicy::Refuse).
    InsufficientFunds,
    /// Refused because the member's account is closing or closed.
    AccountClosed,
    /// Refused because the total paid to this payee would exceed `u64::MAX`.
    TotalOverflow,
    /// Not signed after a rollback. The id may belong to an earlier payment that the member forgot.
    PossibleDuplicate,
}
