//! The log records that change the state of the member's own payments.

use std::collections::BTreeSet;
use std::sync::Arc;

use kupari_types::{AccountId, Header};

use crate::api::{BalanceAlert, Failure, PaymentAction};
use crate::formats::define_tagged_enum;
use crate::history::{AcceptedPayment, HistoryBody};
use crate::message::{FailedId, FailureLog, SignedSuffix};
use crate::payments::state::claims::TimedClaim;
use crate::state::{HistorySink, MemberState, QueueIndex};

define_tagged_enum! {
    /// One change to the [`PaymentsState`](super::state::PaymentsState).
    #[derive(Clone, Debug)]
    #[allow(clippy::large_enum_variant, reason = "a `Record` is as large as a receipt anyway")]
    pub(crate) enum PaymentsRecord {
        /// Queues payments whose ids are new. The leader's two states and its history share them.
        Accept(Vec<Arc<AcceptedPayment>>) = 1,
        /// Removes a queued payment for good.
        Fail(QueueIndex, Failure) = 2,
        /// Makes `header`, with the queued payments `queue_indexes`, the last pending batch.
        BuildBatch { header: Header, salt_seed: [u8; 16], queue_indexes: Vec<QueueIndex> } = 3,
        /// Requeues the restored pending batches that are not locked. The member may never have signed them.
        RequeueUnlockedBatches = 163,
        /// In released logs: requeues the pending batch.
        RequeueBatch = 4,
        /// Replaces or removes the low-balance alert.
        SetBalanceAlert(Option<BalanceAlert>) = 19,
        /// Cancels an unused id, whose payment may still be on its way to the leader.
        CancelId(String) = 22,
        /// Notes a client's statement that a queued payment was neither cancelled nor paid.
        ConfirmPayment(QueueIndex) = 23,
        /// Notes that the operator has reconciled the forgotten payments to this payee.
        ReconcilePayee(AccountId) = 28,
        /// Appends to the member's own log of failed ids.
        LogFailedId(FailedId) = 38,
        /// Continues or replaces the copy of another member's log of failed ids.
        StoreFailedIds(AccountId, FailureLog) = 39,
        /// Merges another member's copy of this member's log of failed ids.
        RecoverFailedIds(FailureLog) = 40,
        /// Keeps a queued payment out of every batch. Its `Fail` follows once this is committed.
        DecideFailure(QueueIndex, Failure) = 42,
        /// Notes that the payments accepted from now on repeat no forgotten payment to this payee.
        SetReconciliationIndex(AccountId) = 43,
        /// Notes that a quorum has this many entries of the member's log of failed ids.
        SetBackedUpFailureCount(u64) = 47,
        /// Makes those payments queued ones, because they cannot be batched again.
        RequeueOmittedPayments = 51,
        /// An `Accept` of payments that each need a confirmation.
        AcceptUnconfirmed(Vec<Arc<AcceptedPayment>>) = 54,
        /// Sets or removes the claims of these queued payments.
        UpdateClaims(Vec<(QueueIndex, Option<TimedClaim>)>) = 58,
        /// Continues or replaces the copy of another member's log of failed ids, with a verified signature.
        StoreSignedFailedIds(AccountId, SignedSuffix) = 112,
        /// Replaces the payees whose payments wait because the quota for copies of receipts is used up.
        SetBlockedPayees(BTreeSet<AccountId>) = 113,
        /// Sets whether a certified batch waits for `SaveCertifiedBatches`.
        SetSavingDeferred(bool) = 114,
        /// Adds the certified batches below this sequence number to the history. Other members have their ids.
        SaveCertifiedBatches(u64) = 115,
        /// Removes a queued payment of an abandoned history, so that another one can have its id.
        DropPayment(QueueIndex) = 119,
        /// A `Fail` of an id that failed in the same way before a rollback, and so is no duplicate.
        RepeatFailure(QueueIndex, Failure) = 120,
        /// Notes that the log of failed ids has those of data versions 2 and 3.
        FinishFailedIdImport = 121,
        /// Notes whether the leader knows the Unix time well enough to count default expiries from it.
        SetClockSynchronized(bool) = 124,
        /// Reserves the funds of these queued holds.
        ReserveFunds(Vec<QueueIndex>) = 126,
        /// Before format version 9: applies a client's action to these queued payments.
        ApplyAction(Vec<QueueIndex>, PaymentAction) = 127,
    }
}

impl MemberState {
    pub(crate) fn apply_payments_record(
        &mut self,
        record: &PaymentsRecord,
        history: &mut HistorySink<'_>,
    ) {
        match record {
            PaymentsRecord::Accept(payments) => {
                payments.iter().for_each(|payment| self.payments.outbox.accept(payment.clone()));
            }
            PaymentsRecord::AcceptUnconfirmed(payments) => {
                payments
                    .iter()
                    .for_each(|payment| self.payments.outbox.accept_unconfirmed(payment.clone()));
            }
            PaymentsRecord::Fail(queue_index, failure) => {
                self.fail_payment(*queue_index, *failure, history)
            }
            &PaymentsRecord::RepeatFailure(queue_index, failure) => {
                self.record_failure(queue_index, failure, history)
            }
            &PaymentsRecord::DecideFailure(queue_index, failure) => {
                self.payments.decided_failures.insert(queue_index, failure);
            }
            PaymentsRecord::BuildBatch { header, salt_seed, queue_indexes } => {
                if !self.payments.omitted_payments.sequences.is_empty() {
                    for queue_index in queue_indexes {
                        let amount = self.payments.outbox.queue()[queue_index].request.amount;
                        self.payments.omitted_payments.remove(*queue_index, amount);
                    }
                }
                self.payments.outbox.start_batch(header.clone(), *salt_seed, queue_indexes);
            }
            &PaymentsRecord::DropPayment(queue_index) => {
                _ = self.remove_queued_payment(queue_index)
            }
            PaymentsRecord::CancelId(id) => {
                self.payments.outbox.note_change();
                history.push(self.time_ms, || HistoryBody::CancelledId(id.clone()));
            }
            PaymentsRecord::SetBackedUpFailureCount(count) => {
                self.payments.backed_up_failure_count = *count
            }
            PaymentsRecord::FinishFailedIdImport => self.payments.has_imported_failed_ids = true,
            PaymentsRecord::LogFailedId(id) => self.log_failed_id(*id),
            PaymentsRecord::StoreFailedIds(owner, suffix) => self.store_failed_ids(*owner, suffix),
            PaymentsRecord::StoreSignedFailedIds(owner, suffix) => {
                self.store_signed_failed_ids(*owner, suffix)
            }
            PaymentsRecord::SetBlockedPayees(payees) => {
                self.payments.blocked_payees.clone_from(payees)
            }
            &PaymentsRecord::SetSavingDeferred(value) => self.payments.is_saving_deferred = value,
            &PaymentsRecord::SaveCertifiedBatches(next_sequence) => {
                self.save_certified_batches(next_sequence, history)
            }
            PaymentsRecord::RecoverFailedIds(copy) => self.recover_failed_ids(copy),
            PaymentsRecord::UpdateClaims(changes) => self.update_claims(changes),
            &PaymentsRecord::SetClockSynchronized(value) => self.set_clock_synchronized(value),
            PaymentsRecord::RequeueBatch => self.payments.outbox.requeue_batches(0),
            PaymentsRecord::RequeueUnlockedBatches => {
                self.payments.outbox.requeue_batches(self.count_locked_pending_batches())
            }
            PaymentsRecord::ReserveFunds(queue_indexes) => {
                for &queue_index in queue_indexes {
                    self.payments.outbox.update_controls(queue_index, |it| it.is_reserved = true);
                }
            }
            PaymentsRecord::ApplyAction(queue_indexes, action) => {
                for &queue_index in queue_indexes {
                    self.payments
                        .outbox
                        .update_controls(queue_index, |it| it.apply_action(action.clone()));
                }
            }
            PaymentsRecord::RequeueOmittedPayments => self.payments.omitted_payments.clear(),
            PaymentsRecord::ReconcilePayee(payee) => self.reconcile_payee(*payee),
            PaymentsRecord::SetReconciliationIndex(payee) => self.set_reconciliation_index(*payee),
            PaymentsRecord::ConfirmPayment(queue_index) => self.confirm_payment(*queue_index),
            PaymentsRecord::SetBalanceAlert(alert) => self.set_balance_alert(*alert),
        }
    }
}
