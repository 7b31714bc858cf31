//! What a rollback of the member's disks does to its queue.

use std::sync::Arc;

use super::{HistorySink, MemberState};
use crate::api::{Failure, Rollback};
use crate::history::HistoryBody;
use crate::safety::Abstention;

impl MemberState {
    /// Starts abstaining, holds the restored payments, and tells the clients that later ones are lost. It runs only
    /// during a recovery, before a client can submit or cancel, so once per recovery is enough.
    pub(super) fn report_rollback(&mut self, history: &mut HistorySink<'_>) {
        self.is_rollback_due = false;
        if !std::mem::replace(&mut self.is_rollback_reported, true) {
            self.abstention = Some(Abstention::AwaitingHeight);
            self.outbox.require_confirmation();
            self.confirmed.clear();
            self.reconciled_payees.clear();
            let rollback = Rollback { queued_count: self.outbox.queue().len() as u32 };
            history.push(self.time_ms, || HistoryBody::RolledBack(rollback));
        }
    }

    /// Returns whether clients may know incoming payments that the feed has yet to report.
    pub(crate) fn may_repeat_events(&self) -> bool {
        self.is_rollback_reported
    }

    /// Every other failure tells the client that the payment was never paid, which is unknown for a
    /// possible duplicate. One can expire or be cancelled before the batch builder has examined it.
    pub(super) fn fail_payment(
        &mut self,
        queue_index: u64,
        failure: Failure,
        history: &mut HistorySink<'_>,
    ) {
        let payment = self.outbox.remove(queue_index);
        let is_possible_duplicate = self.is_possible_duplicate(&payment.request);
        let failure = if is_possible_duplicate { Failure::PossibleDuplicate } else { failure };
        history.push(self.time_ms, || HistoryBody::Failed(Arc::unwrap_or_clone(payment), failure));
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;
    use kupari_types::{MemberId, Remittance};

    use super::*;
    use crate::api::{MissingRange, PaymentRequest};
    use crate::history::AcceptedPayment;
    use crate::message::Direction;
    use crate::state::Record;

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
