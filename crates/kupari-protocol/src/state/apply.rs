//! Passes each record to the part of the state that it changes.

use kupari_types::{Head, Receipt};

use super::{HistorySink, MemberState, Record, Recovery};
use crate::history::HistoryBody;

impl MemberState {
    pub(crate) fn apply(&mut self, record: &Record, history: &mut HistorySink<'_>) {
        match record {
            Record::SetTime(time_ms) => self.time_ms = *time_ms,
            Record::Accept(payments) => {
                payments.iter().for_each(|payment| self.outbox.accept(payment.clone()));
            }
            Record::AcceptUnconfirmed(payments) => {
                payments.iter().for_each(|payment| self.outbox.accept_unconfirmed(payment.clone()));
            }
            Record::Fail(queue_index, failure) => {
                self.fail_payment(*queue_index, *failure, history)
            }
            &Record::DecideFailure(queue_index, failure) => {
                self.decided_failures.insert(queue_index, failure);
            }
            Record::BuildBatch { header, salt_seed, queue_indexes } => {
                self.outbox.start_batch(header.clone(), *salt_seed, queue_indexes);
                if !queue_indexes.is_empty() {
                    self.omitted_payments.clear();
                }
            }
            Record::CancelId(id) => {
                self.outbox.note_change();
                history.push(self.time_ms, || HistoryBody::CancelledId(id.clone()));
            }
            Record::SetBackedUpFailureCount(count) => self.backed_up_failure_count = *count,
            Record::LogFailedId(id) => self.log_failed_id(*id),
            Record::StoreFailedIds(owner, suffix) => self.store_failed_ids(*owner, suffix),
            Record::RecoverFailedIds(copy) => self.recover_failed_ids(copy),
            Record::UpdateClaims(changes) => self.update_claims(changes),
            Record::RequeueBatch => self.outbox.requeue_batch(),
            Record::EnableOmittedPayments => self.omitted_payments.is_enabled = true,
            Record::RequeueOmittedPayments => self.omitted_payments.clear(),
            Record::Lock(batches) => {
                for logged in batches {
                    let batch = logged.to_batch(self);
                    self.locks[batch.header().payer.index()].push(batch);
                }
            }
            Record::StoreRemittances(payer, proof) => {
                self.stored_remittances.insert(*payer, proof.clone());
            }
            Record::Contest(signed) => {
                self.locks[signed.header.payer.index()].contested_by = Some(signed.clone());
            }
            Record::CertifyLocks { certificate, payers, heads } => {
                self.certify_locks(certificate, payers, heads, history);
            }
            Record::Advance { entries, batches } => {
                for entry in entries {
                    self.advance_head(&entry.head, history, |cut| _ = cut.merge_entry(entry));
                }
                for (batch, head) in batches {
                    self.apply_batch(batch, head.clone(), history);
                }
            }
            Record::Deliver(receipt) if receipt.payee == self.member => {
                self.deliver_incoming(receipt, history);
            }
            Record::Deliver(receipt) => self.recover_outgoing(receipt, history),
            Record::DeliverFromHead { payer, chunks, remittances } => {
                let head = self.cut.get_head(*payer).expect("the record names a head");
                let Head { certified, signature } = Head::clone(head);
                let (payee, chunks, remittances) =
                    (self.member, chunks.clone(), remittances.clone());
                let receipt = Receipt { certified, signature, payee, chunks, remittances };
                self.deliver_incoming(&receipt, history);
            }
            Record::ReportMissing(direction, range) => {
                self.report_missing(*direction, *range, history);
            }
            Record::DeliverLate { payer, receipts, next_sequence } => {
                self.incoming[payer.index()].narrow_hole(*next_sequence);
                for receipt in receipts {
                    history.push(self.time_ms, || HistoryBody::ReceivedLate(receipt.clone()));
                }
            }
            Record::Reconcile(payee) => self.remove_unrecovered(*payee),
            Record::ReconcilePayee(payee) => self.reconcile_payee(*payee),
            Record::SetReconciliationIndex(payee) => self.set_reconciliation_index(*payee),
            Record::ReportRange(direction, range) => self.report_range(*direction, *range, history),
            Record::ConfirmPayment(queue_index) => self.confirm_payment(*queue_index),
            Record::AddStatements { settlements, last_number } => {
                self.add_statements(settlements, *last_number, false, history);
            }
            Record::CopySettlements { settlements, last_number } => {
                self.add_statements(settlements, *last_number, true, history);
            }
            Record::StartRevision(latest) => self.start_revision(latest.clone(), history),
            &Record::SetDepositBacklog(total) => self.deposits.reported_total = total,
            &Record::SetPayoutBacklog(totals) => self.payout_backlog = totals,
            Record::SetUsedTotals(used) => self.deposits.used_totals = used.clone(),
            Record::ImportDetails(receipt) => {
                self.import_count += 1;
                history.push(self.time_ms, || HistoryBody::DetailsReceived(receipt.clone()));
            }
            Record::KeepReceipt(receipt) => {
                let key = (receipt.payer(), receipt.certified.header.index);
                self.imported_receipts.insert(key, receipt.clone());
            }
            &Record::DropReceipt(payer, index) => {
                _ = self.imported_receipts.remove(&(payer, index))
            }
            Record::AppendHistory(body) => history.push(self.time_ms, || body.clone()),
            Record::CorrectFeed(corrections) => {
                self.is_feed_corrected = true;
                for &correction in corrections {
                    history.push(self.time_ms, || HistoryBody::Correction(correction));
                }
            }
            Record::FinishAudit(payers) => {
                payers.iter().for_each(|payer| self.locks[payer.index()].overtaken = None);
            }
            Record::KeepReleasedHeaders(headers) => self.keep_released_headers(headers),
            &Record::FinishPeerAudit { peer, next_serial } => {
                self.finish_peer_audit(peer, next_serial)
            }
            Record::KeepAcceptedHead(entry) => {
                self.accepted_heads.insert(entry.payer(), entry.clone());
            }
            Record::KeepEvidence(proof) => self.keep_evidence(proof.clone()),
            Record::ObserveLedger(view) => self.observe_view(view.migrate().into()),
            Record::ObserveView(view) => self.observe_view(view.clone()),
            Record::ObserveUnchangedView(stamp) => {
                (self.ledger, self.view_signature) = (self.ledger.with_stamp(*stamp).into(), None)
            }
            &Record::SetViewSignature(signature) => self.view_signature = Some(signature),
            Record::FinishLockRecovery => {
                self.raise_floors();
                // Only a log of an earlier release can leave a rollback unreported here.
                (self.recovery, self.is_rollback_due) = (Some(Recovery::Skip), false);
            }
            Record::SetAbstention(abstention) => {
                self.raise_floors();
                self.abstention = *abstention;
            }
            Record::FinishRecovery => self.recovery = None,
            Record::SetBalanceAlert(alert) => self.set_balance_alert(*alert),
            Record::ReportRollback => self.report_rollback(history),
            Record::LimitRepeatableEvents => self.limit_repeatable_events(),
            &Record::LimitSortedLayout(payer, index) => {
                _ = self.sorted_layout_limits.insert(payer, index)
            }
            &Record::SetForgottenIndex(index) => self.forgotten_index = Some(index),
            Record::ResumeRollback => self.resume_rollback(),
            Record::Confirm(queue_indexes) => {
                queue_indexes.iter().for_each(|&queue_index| self.outbox.confirm(queue_index))
            }
        }
        self.update_settled_view();
        self.update_balance_alert(history);
    }
}
