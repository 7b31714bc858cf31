//! What a rollback of the member's disks does to its queue.

use std::sync::Arc;

use crate::api::{Failure, Rollback};
use crate::history::{AcceptedPayment, HistoryBody};
use crate::state::{HistorySink, MemberState};

impl MemberState {
    pub(crate) fn remove_queued_payment(&mut self, queue_index: u64) -> Arc<AcceptedPayment> {
        let payment = self.payments.outbox.remove(queue_index);
        self.payments.decided_failures.remove(&queue_index);
        self.payments.claims.remove(&queue_index);
        self.payments.omitted_payments.remove(queue_index, payment.request.amount);
        payment
    }

    /// Every other failure tells the client that the payment was never paid, which is unknown for a
    /// possible duplicate. One can expire or be cancelled before the batch builder has examined it.
    pub(crate) fn fail_payment(
        &mut self,
        queue_index: u64,
        failure: Failure,
        history: &mut HistorySink<'_>,
    ) {
        let payment = &self.outbox().queue()[&queue_index];
        let is_possible_duplicate = self.is_possible_duplicate(&payment.request);
        let failure = if is_possible_duplicate { Failure::PossibleDuplicate } else { failure };
        self.record_failure(queue_index, failure, history);
    }

    pub(crate) fn record_failure(
        &mut self,
        queue_index: u64,
        failure: Failure,
        history: &mut HistorySink<'_>,
    ) {
        let payment = self.remove_queued_payment(queue_index);
        history.push(self.time_ms, || HistoryBody::Failed(Arc::unwrap_or_clone(payment), failure));
    }

    /// Holds the restored payments, and tells the clients that later ones are lost.
    pub(crate) fn hold_restored_payments(&mut self, history: &mut HistorySink<'_>) {
        self.payments.outbox.require_confirmation();
        self.payments.confirmed.clear();
        self.payments.reconciled_payees.clear();
        let rollback = Rollback { queued_count: self.payments.outbox.queue().len() as u32 };
        history.push(self.time_ms, || HistoryBody::RolledBack(rollback));
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;
    use kupari_types::{AccountId, Remittance};

    use super::*;
    use crate::api::{MissingRange, PaymentRequest};
    use crate::chain::record::ChainRecord;
    use crate::feed::record::FeedRecord;
    use crate::message::Direction;
    use crate::payments::record::PaymentsRecord;
    use crate::safety::Abstention;

    #[test]
    fn restart_resumes_a_rollback_only_if_the_member_has_signed_nothing_since() {
        for (has_finished_locks, expected_event_count) in [(false, 1), (true, 2)] {
            let mut state = MemberState::new(&TestNetwork::new(4, 100).membership, AccountId(0));
            let mut entries = Vec::new();
            let history = &mut HistorySink::Collect(&mut entries);
            state.begin_recovery();
            state.apply(&ChainRecord::ReportRollback.into(), history);
            if has_finished_locks {
                state.apply(&ChainRecord::FinishLockRecovery.into(), history);
            }
            state.apply(&ChainRecord::SetAbstention(Some(Abstention::Through(7))).into(), history);
            (0..2).for_each(|_| state.begin_recovery());
            if state.is_rollback_interrupted() {
                state.apply(&ChainRecord::ResumeRollback.into(), history);
            }
            state.apply(&ChainRecord::ReportRollback.into(), history);
            assert_eq!(state.abstention(), Some(Abstention::AwaitingHeight));
            assert_eq!(entries.len(), expected_event_count);
        }
    }

    #[test]
    #[should_panic(expected = "a new payment counts as a possible duplicate")]
    fn new_payment_that_fits_a_lost_sum_is_not_refused() {
        let (membership, payee) = (TestNetwork::new(4, 100).membership, AccountId(1));
        let range =
            MissingRange { counterparty: payee, first_sequence: 1, last_sequence: 1, amount: 30 };
        let mut state = MemberState::new(&membership, AccountId(0));
        let record = FeedRecord::ReportRange(Direction::Outgoing, range);
        state.apply(&record.into(), &mut HistorySink::Discard);
        let remittance = Remittance::new("new".to_owned(), String::new());
        let request = PaymentRequest { remittance, payee, amount: 30, options: <_>::default() };
        assert!(
            !state.is_possible_duplicate(&request),
            "a new payment counts as a possible duplicate"
        );
    }

    #[test]
    fn possible_duplicate_is_never_reported_as_expired_or_cancelled() {
        let (membership, payee) = (TestNetwork::new(4, 100).membership, AccountId(1));
        let range =
            MissingRange { counterparty: payee, first_sequence: 1, last_sequence: 1, amount: 30 };
        for failure in [Failure::Expired, Failure::Cancelled] {
            for (amount, expected) in [(30, Failure::PossibleDuplicate), (31, failure)] {
                let remittance = Remittance::new("retry".to_owned(), String::new());
                let request = PaymentRequest { remittance, payee, amount, options: <_>::default() };
                let (mut state, mut entries) =
                    (MemberState::new(&membership, AccountId(0)), vec![]);
                for record in [
                    FeedRecord::ReportMissing(Direction::Outgoing, range).into(),
                    PaymentsRecord::Accept(vec![Arc::new(AcceptedPayment {
                        request,
                        accepted_at_ms: 0,
                    })])
                    .into(),
                    PaymentsRecord::Fail(0, failure).into(),
                ] {
                    state.apply(&record, &mut HistorySink::Collect(&mut entries));
                }
                assert!(matches!(entries[0].body, HistoryBody::Failed(_, it) if it == expected));
            }
        }
    }
}
