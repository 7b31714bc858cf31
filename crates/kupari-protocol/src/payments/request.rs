//! The client requests about the member's own payments.

use std::collections::BTreeSet;

use kupari_types::AccountId;

#[cfg(doc)]
use crate::api::*;
use crate::api::{CheckScope, CheckVersion, ListQuery, PaymentRequest};
use crate::formats::define_tagged_enum;

define_tagged_enum! {
    /// A client's call about the member's own payments.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub enum QueueRequest {
        /// Accepts payments in order. Answered with [`Response::Submitted`] once they are durable
        /// and either none is still queued or pending or `wait_ms` has passed.
        Submit {
            /// The payments. Each stands alone.
            payments: Vec<PaymentRequest>,
            /// How long to wait for a final status.
            wait_ms: u32,
        } = 0,
        /// Answered with [`Response::Payment`].
        GetPayment {
            /// The payment's id.
            id: String,
        } = 1,
        /// Cancels a payment if it is queued. Answered with [`Response::Payment`] in any status. After
        /// [`RequestError::NotFound`], a payment with this id is cancelled as it arrives, if the
        /// client could cancel it in the queue. If the client
        /// may mean a payment with another id, that payment is the answer instead, and is not cancelled.
        Cancel {
            /// The payment's id.
            id: String,
            /// Whether the client has the permission. Without it, a withdrawal stays unchanged.
            may_cancel_withdrawal: bool,
        } = 2,
        /// Answered with [`Response::Listing`].
        List(ListQuery) = 9,
        /// Stops the forgotten payments to `payee` from causing [`HoldReason::Confirmation`] and
        /// [`Failure::PossibleDuplicate`]. Answered with [`Response::Done`].
        Reconcile {
            /// A member, or the ledger. The member itself stands for its forgotten failed ids.
            payee: AccountId,
        } = 10,
        /// Ends the [`HoldReason::Confirmation`] of a payment. Answered with [`Response::Payment`] in any status.
        Confirm {
            /// The payment's id.
            id: String,
        } = 12,
        /// A [`QueueRequest::Submit`] of one payment whose id is the content of a quoted idempotency key.
        SubmitWithQuotedKey {
            /// The payment.
            payment: Box<PaymentRequest>,
            /// The key with its quotes. It replaces an unused id if a cancellation has named it.
            quoted_key: String,
            /// How long to wait for a final status.
            wait_ms: u32,
        } = 14,
        /// Answered with [`Response::IdFailures`]: for each id that has no payment, how a payment with
        /// it would fail at once. The answer waits until a quorum has any failure of these ids.
        FindIdFailures(Vec<String>) = 15,
        /// A [`QueueRequest::Submit`] of one payment that the client has compared with the earlier ones.
        SubmitChecked {
            /// The payment.
            payment: Box<PaymentRequest>,
            /// With a new id, any other [`Listing::check_version`] causes [`RequestError::CheckOutdated`].
            check_version: CheckVersion,
            /// How long to wait for a final status.
            wait_ms: u32,
        } = 16,
        /// A [`QueueRequest::Submit`] of the unfinished payments of a log that a node has given up. Each one
        /// with a new id gets [`HoldReason::Confirmation`], like a payment of a restored queue. One that
        /// may have finished since, under a forgotten id, is refused as a possible duplicate, and has no result.
        Requeue {
            /// The payments, in their order of acceptance.
            payments: Vec<PaymentRequest>,
            /// The number of ids that had failed when that log ended.
            failure_count: u64,
        } = 17,
        /// A [`QueueRequest::SubmitChecked`] of several payments. It needs format version 9.
        SubmitCheckedBulk {
            /// The payments.
            payments: Vec<PaymentRequest>,
            /// With any new id, a later submission within `scope` causes [`RequestError::CheckOutdated`].
            check_version: CheckVersion,
            /// Which later submissions may have duplicates of `payments`.
            scope: CheckScope,
            /// How long to wait for a final status.
            wait_ms: u32,
        } = 160,
        /// Since format version 9. Answered with [`Response::UncheckedPayments`]: those that requests
        /// without a check have added since `check_version`. If the leader no longer has all of them,
        /// the answer is [`RequestError::CheckOutdated`].
        ListUnchecked {
            /// From a [`Listing`].
            check_version: CheckVersion,
            /// Payments to others are omitted.
            payees: BTreeSet<AccountId>,
        } = 161,
        /// Since format version 9: a [`QueueRequest::FindIdFailures`] of ids with their payees and amounts,
        /// which decide whether a limited token's cancellation applies.
        FindRowFailures(Vec<(String, AccountId, u64)>) = 162,
        /// Since format version 9: a [`QueueRequest::Cancel`] of an id that no proxy can have changed, so
        /// that it never gets [`RequestError::AmbiguousId`].
        CancelExact {
            /// The payment's id.
            id: String,
            /// Whether the client has the permission. Without it, a withdrawal stays unchanged.
            may_cancel_withdrawal: bool,
        } = 163,
    }
}
