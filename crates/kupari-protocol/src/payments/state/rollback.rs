//! What a rollback of the member's disks does to its queue.

use std::sync::Arc;

use kupari_types::MemberId;

use crate::api::{Failure, Rollback};
use crate::history::{AcceptedPayment, HistoryBody};
use crate::safety::Abstention;
use crate::state::{HistorySink, MemberState, Recovery};

impl MemberState {
    pub(crate) fn begin_recovery(&mut self) {
        self.is_rollback_interrupted = self.recovery == Some(Recovery::Locks)
            && (self.is_rollback_reported || self.is_rollback_interrupted);
        (self.recovery, self.is_rollback_reported) = (Some(Recovery::Locks), false);
    }

    pub(crate) fn is_rollback_reported(&self) -> bool {
        self.is_rollback_reported
    }

    pub(crate) fn is_rollback_interrupted(&self) -> bool {
        self.is_rollback_interrupted
    }

    /// Lets the interrupted recovery's report stand for this one. The queue is still held. The
    /// abstention starts again, because the disks may be a copy from that time.
    pub(crate) fn resume_rollback(&mut self) {
        (self.is_rollback_interrupted, self.is_rollback_reported) = (false, true);
        self.abstention = Some(Abstention::AwaitingHeight);
    }

    /// Returns whether an unknown header of the member at `index` shows a rollback that is not reported.
    /// A copy from during a recovery is still noticed, because any payment since has a higher index.
    pub(crate) fn reveals_rollback(&self, index: u64) -> bool {
        self.recovery.is_none()
            || self.forgotten_index.is_none_or(|last| !(last - 1..=last).contains(&index))
    }

    /// Starts abstaining, holds the restored payments, and tells the clients that later ones are lost. It runs only
    /// during a recovery, before a client can submit or cancel, so once per recovery is enough.
    pub(crate) fn report_rollback(&mut self, history: &mut HistorySink<'_>) {
        (self.is_rollback_due, self.is_rollback_interrupted) = (false, false);
        self.omitted_payments.clear();
        if !std::mem::replace(&mut self.is_rollback_reported, true) {
            self.abstention = Some(Abstention::AwaitingHeight);
            self.outbox.require_confirmation();
            self.confirmed.clear();
            self.repeatable_totals.clear();
            self.reconciled_payees.clear();
            let rollback = Rollback { queued_count: self.outbox.queue().len() as u32 };
            history.push(self.time_ms, || HistoryBody::RolledBack(rollback));
        }
    }

    /// Returns whether clients may know incoming payments that the feed has yet to report.
    /// A restart clears `is_rollback_reported`, but not `forgotten_index`.
    pub(crate) fn may_repeat_events(&self) -> bool {
        self.is_rollback_reported || self.forgotten_index.is_some()
    }

    /// Returns whether that holds for the next such payment of `payer`.
    pub(crate) fn may_repeat_next_event(&self, payer: MemberId) -> bool {
        let total = self.incoming[payer.index()].total;
        self.may_repeat_events()
            && self.repeatable_totals.get(payer.index()).is_none_or(|&limit| total < limit)
    }

    /// Returns whether that holds for all such payments of `payer`.
    pub(crate) fn may_repeat_all_events(&self, payer: MemberId) -> bool {
        let total = self.cut.get_totals(payer).get(self.member);
        self.may_repeat_events()
            && self.repeatable_totals.get(payer.index()).is_none_or(|&limit| total <= limit)
    }

    /// Returns whether [`Record::LimitRepeatableEvents`](crate::state::Record::LimitRepeatableEvents) is due.
    pub(crate) fn needs_repeatable_totals(&self) -> bool {
        self.may_repeat_events() && self.recovery.is_none() && self.repeatable_totals.is_empty()
    }

    pub(crate) fn limit_repeatable_events(&mut self) {
        let payers = (0..).map(MemberId).take(self.incoming.len());
        self.repeatable_totals =
            payers.map(|payer| self.cut.get_totals(payer).get(self.member)).collect();
    }

    pub(crate) fn remove_queued_payment(&mut self, queue_index: u64) -> Arc<AcceptedPayment> {
        let payment = self.outbox.remove(queue_index);
        self.decided_failures.remove(&queue_index);
        self.claims.remove(&queue_index);
        self.omitted_payments.remove(queue_index, payment.request.amount);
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
        let payment = self.remove_queued_payment(queue_index);
        let is_possible_duplicate = self.is_possible_duplicate(&payment.request);
        let failure = if is_possible_duplicate { Failure::PossibleDuplicate } else { failure };
        history.push(self.time_ms, || HistoryBody::Failed(Arc::unwrap_or_clone(payment), failure));
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::Remittance;
    use kupari_types::testing::TestNetwork;

    use super::*;
    use crate::api::{MissingRange, PaymentRequest};
    use crate::message::Direction;
    use crate::state::Record;

    #[test]
    fn restart_resumes_a_rollback_only_if_the_member_has_signed_nothing_since() {
        for (has_finished_locks, expected_event_count) in [(false, 1), (true, 2)] {
            let mut state = MemberState::new(&TestNetwork::new(4, 100).committee, MemberId(0));
            let mut entries = Vec::new();
            let history = &mut HistorySink::Collect(&mut entries);
            state.begin_recovery();
            state.apply(&Record::ReportRollback, history);
            if has_finished_locks {
                state.apply(&Record::FinishLockRecovery, history);
            }
            state.apply(&Record::SetAbstention(Some(Abstention::Through(7))), history);
            (0..2).for_each(|_| state.begin_recovery());
            if state.is_rollback_interrupted() {
                state.apply(&Record::ResumeRollback, history);
            }
            state.apply(&Record::ReportRollback, history);
            assert_eq!(state.abstention(), Some(Abstention::AwaitingHeight));
            assert_eq!(entries.len(), expected_event_count);
        }
    }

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
