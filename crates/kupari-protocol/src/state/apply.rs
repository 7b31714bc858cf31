//! The transitions of the state machine.

use std::sync::Arc;

use kupari_types::{Batch, Certificate, Head, MemberId, MerkleTree, Receipt, ReceiptGroup};

use super::{MemberState, Record, Recovery, Stage};
use crate::api::{Failure, MissingRange, Rollback};
use crate::history::{HistoryBody, HistoryEntry, SentBatch};
use crate::message::Direction;

/// Receives the history entries that records produce.
pub(crate) enum HistorySink<'a> {
    /// The records are not committed, or the history is not needed.
    Discard,
    /// Must start empty for each log entry: receipts are grouped, and replicas commit log entries
    /// in different groups.
    Collect(&'a mut Vec<HistoryEntry>),
}

impl HistorySink<'_> {
    pub(super) fn push(&mut self, time_ms: u64, create_body: impl FnOnce() -> HistoryBody) {
        if let Self::Collect(entries) = self {
            entries.push(HistoryEntry { time_ms, body: create_body() });
        }
    }

    /// Adds `receipt` to the last entry if they can share their encoding, or else to a new one.
    fn push_received(&mut self, time_ms: u64, receipt: &Receipt) {
        if let Self::Collect(entries) = self
            && let Some(last) = entries.last_mut().filter(|last| last.time_ms == time_ms)
            && let HistoryBody::Received(group) = &mut last.body
            && group.try_push(receipt)
        {
            return;
        }
        self.push(time_ms, || HistoryBody::Received(ReceiptGroup::new(receipt.clone())));
    }
}

impl MemberState {
    pub(crate) fn apply(&mut self, record: &Record, history: &mut HistorySink<'_>) {
        match record {
            Record::SetTime(time_ms) => self.time_ms = *time_ms,
            Record::Accept(payments) => {
                payments.iter().for_each(|payment| self.outbox.accept(payment.clone()));
            }
            Record::Fail(queue_index, failure) => {
                self.fail_payment(*queue_index, *failure, history)
            }
            Record::BuildBatch { header, salt_seed, queue_indexes } => {
                self.outbox.start_batch(header.clone(), *salt_seed, queue_indexes);
            }
            Record::RequeueBatch => self.outbox.requeue_batch(),
            Record::Lock(batches) => {
                for batch in batches.iter().map(|logged| logged.to_batch(&self.cut)) {
                    let slot = &mut self.locks[batch.header().payer.index()];
                    assert!(slot.batch.replace(batch).is_none(), "a lock is never replaced");
                }
            }
            Record::Contest(signed) => {
                self.locks[signed.header.payer.index()].contested_by = Some(signed.clone());
            }
            Record::CertifyLocks { certificate, payers, heads } => {
                self.certify_locks(certificate, payers, heads, history);
            }
            Record::Advance { entries, batches } => {
                for entry in entries {
                    self.cut.merge_entry(entry);
                    self.handle_new_head(&entry.head, history);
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
            Record::Reconcile(payee) => self.unrecovered.retain(|it| it.counterparty != *payee),
            Record::FinishAudit(payers) => {
                payers.iter().for_each(|payer| self.locks[payer.index()].overtaken = None);
            }
            Record::KeepEvidence(proof) => self.keep_evidence(proof.clone()),
            Record::ObserveLedger(view) => {
                self.ledger = view.clone();
                self.remove_resolved_evidence();
            }
            Record::FinishLockRecovery => {
                // The member has forgotten what it endorsed at indexes that are now certified.
                for (payer, slot) in (0..).map(MemberId).zip(&mut self.locks) {
                    slot.floor = self.cut.get_index(payer);
                }
                self.recovery = Some(Recovery::Skip);
            }
            Record::FinishRecovery => self.recovery = None,
            Record::SetBalanceAlert(alert) => self.set_balance_alert(*alert),
            Record::ReportRollback => self.report_rollback(history),
            Record::Confirm(queue_indexes) => {
                queue_indexes.iter().for_each(|&it| self.outbox.confirm(it))
            }
        }
        self.update_balance_alert(history);
    }

    /// Holds the restored payments, and tells the clients that later ones are lost. It runs only
    /// during a recovery, before a client can submit or cancel, so once per recovery is enough.
    fn report_rollback(&mut self, history: &mut HistorySink<'_>) {
        self.is_rollback_due = false;
        if !std::mem::replace(&mut self.is_rollback_reported, true) {
            self.outbox.require_confirmation();
            let rollback = Rollback { queued_count: self.outbox.queue().len() as u32 };
            history.push(self.time_ms, || HistoryBody::RolledBack(rollback));
        }
    }

    /// Every other failure tells the client that the payment was never paid, which is unknown for a
    /// possible duplicate. One can expire or be cancelled before the batch builder has examined it.
    fn fail_payment(&mut self, queue_index: u64, failure: Failure, history: &mut HistorySink<'_>) {
        let payment = self.outbox.remove(queue_index);
        let is_possible_duplicate = self.is_possible_duplicate(&payment.request);
        let failure = if is_possible_duplicate { Failure::PossibleDuplicate } else { failure };
        history.push(self.time_ms, || HistoryBody::Failed(Arc::unwrap_or_clone(payment), failure));
    }

    fn certify_locks(
        &mut self,
        certificate: &Arc<Certificate>,
        payers: &[MemberId],
        heads: &[Arc<Head>],
        history: &mut HistorySink<'_>,
    ) {
        let get_lock = |&payer| self.get_lock(payer).expect("the record names locks").clone();
        let batches: Vec<Arc<Batch>> = payers.iter().map(get_lock).collect();
        let heads = if heads.is_empty() {
            let tree = MerkleTree::new(batches.iter().map(|batch| *batch.digest()).collect());
            Head::create_all(&batches, certificate, &tree)
        } else {
            heads.to_vec()
        };
        for (batch, head) in batches.iter().zip(heads) {
            self.apply_batch(batch, head, history);
        }
    }

    fn apply_batch(&mut self, batch: &Batch, head: Arc<Head>, history: &mut HistorySink<'_>) {
        self.cut.apply_batch(batch, head.clone());
        self.handle_new_head(&head, history);
    }

    fn handle_new_head(&mut self, head: &Head, history: &mut HistorySink<'_>) {
        let header = head.header();
        let lock = self.locks[header.payer.index()]
            .release(header.index, self.cut.get_head_digest(header.payer));
        if let Some(lock) = lock {
            self.check_released_lock(&lock, head);
        }
        if header.payer != self.member {
            return;
        }
        let Some(batch) = self.outbox.take_certified(header) else {
            // The chain is ahead of the disks. If it contains the pending payments, `outgoing` now
            // lags the cut, which holds them in the queue until their payees return their ids.
            self.outbox.requeue_batch();
            return self.report_rollback(history);
        };
        for (_, payment) in &batch.payments {
            let (payee, amount) = (payment.request.payee, payment.request.amount);
            let certified_total = self.cut.get_totals(self.member).get(payee);
            self.outgoing[payee.index()].extend(header.next_sequence(), amount, certified_total);
        }
        if !batch.payments.is_empty() {
            history.push(self.time_ms, || {
                HistoryBody::Sent(SentBatch {
                    certified: head.certified.clone(),
                    signature: head.signature,
                    salt_seed: batch.salt_seed,
                    payments: batch.payments.into_iter().map(|(_, payment)| payment).collect(),
                })
            });
        }
    }

    fn deliver_incoming(&mut self, receipt: &Receipt, history: &mut HistorySink<'_>) {
        let header = &receipt.certified.header;
        let coverage = &mut self.incoming[header.payer.index()];
        let certified_total = self.cut.get_totals(header.payer).get(self.member);
        coverage.extend(header.next_sequence(), get_amount(receipt), certified_total);
        if receipt.remittances.is_none() {
            coverage.widen_hole(header.first_sequence);
        }
        history.push_received(self.time_ms, receipt);
    }

    fn recover_outgoing(&mut self, receipt: &Receipt, history: &mut HistorySink<'_>) {
        let (header, amount) = (&receipt.certified.header, get_amount(receipt));
        let certified_total = self.cut.get_totals(self.member).get(receipt.payee);
        self.outgoing[receipt.payee.index()].extend(
            header.next_sequence(),
            amount,
            certified_total,
        );
        for remittance in receipt.iter_transfers().filter_map(|transfer| transfer.remittance) {
            if let Some((payment, Stage::Queued(queue_index))) = self.outbox.find(&remittance.id)
                && payment.request.payee == receipt.payee
            {
                self.outbox.remove(queue_index);
            }
        }
        history.push(self.time_ms, || HistoryBody::Recovered(receipt.clone()));
        if receipt.remittances.is_none() {
            self.add_unrecovered(MissingRange {
                counterparty: receipt.payee,
                first_sequence: header.first_sequence,
                last_sequence: header.next_sequence() - 1,
                amount,
            });
        }
    }

    fn report_missing(
        &mut self,
        direction: Direction,
        range: MissingRange,
        history: &mut HistorySink<'_>,
    ) {
        match direction {
            Direction::Incoming => {
                let coverage = &mut self.incoming[range.counterparty.index()];
                coverage.skip_range(&range);
                coverage.widen_hole(range.first_sequence);
                history.push(self.time_ms, || HistoryBody::Missing(range));
            }
            Direction::Outgoing => {
                self.outgoing[range.counterparty.index()].skip_range(&range);
                self.add_unrecovered(range);
            }
        }
    }

    fn add_unrecovered(&mut self, range: MissingRange) {
        match self.unrecovered.iter_mut().find(|it| it.counterparty == range.counterparty) {
            Some(earlier) => {
                earlier.first_sequence = earlier.first_sequence.min(range.first_sequence);
                earlier.last_sequence = range.last_sequence;
                earlier.amount += range.amount;
            }
            None => self.unrecovered.push(range),
        }
    }
}

fn get_amount(receipt: &Receipt) -> u64 {
    receipt.compute_amount().try_into().expect("a delivered receipt is part of a u64 total")
}

#[cfg(test)]
mod tests {
    use kupari_types::Remittance;
    use kupari_types::testing::TestNetwork;

    use super::*;
    use crate::api::PaymentRequest;
    use crate::history::AcceptedPayment;

    #[test]
    fn possible_duplicate_is_never_reported_as_expired_or_cancelled() {
        let (committee, payee) = (TestNetwork::new(4, 100).committee, MemberId(1));
        let range =
            MissingRange { counterparty: payee, first_sequence: 1, last_sequence: 1, amount: 30 };
        for failure in [Failure::Expired, Failure::Cancelled] {
            for (amount, expected) in [(30, Failure::PossibleDuplicate), (31, failure)] {
                let remittance = Remittance::new("retry".to_owned(), String::new());
                let request = PaymentRequest { remittance, payee, amount, options: <_>::default() };
                let (mut state, mut entries) = (MemberState::new(&committee, MemberId(0)), vec![]);
                for record in [
                    Record::ReportMissing(Direction::Outgoing, range),
                    Record::Accept(vec![Arc::new(AcceptedPayment { request, accepted_at_ms: 0 })]),
                    Record::Fail(0, failure),
                ] {
                    state.apply(&record, &mut HistorySink::Collect(&mut entries));
                }
                assert!(matches!(entries[0].body, HistoryBody::Failed(_, it) if it == expected));
            }
        }
    }
}
