//! Fails a queued payment in two commits, so that the history never calls a paid id unpaid.
//!
//! A rollback may commit the tail of a deposed leader's log, although a later leader paid a payment
//! that fails in it. So a failure is first only decided, which adds nothing to the history. It is
//! recorded once that decision is committed, and every later leader therefore has it.
//!
//! Each failure is a history entry on every node, so both commits take a bounded number at a time.

use crate::api::Failure;
use crate::payments::record::PaymentsRecord;
use crate::state::{MemberState, QueueIndex, Stage};
use crate::step::Step;

/// The most failures that wait for their second commit, and so the most in one log entry, apart from
/// the rest of an atomic group.
const MAX_UNCOMMITTED_FAILURES: usize = 1_024;
/// The number of decided failures at which the batch builder stops deciding. A client's cancellation
/// is therefore always among the next [`MAX_UNCOMMITTED_FAILURES`].
const MAX_BUILDER_FAILURES: usize = MAX_UNCOMMITTED_FAILURES / 2;

/// Iterates over the queue indexes of the failures that `state` has decided and does not defer.
fn iter_due_failures(state: &MemberState) -> impl Iterator<Item = QueueIndex> {
    let queue_indexes = state.decided_failures().keys().copied();
    queue_indexes.filter(|index| !state.is_failure_deferred(&state.outbox().queue()[index].request))
}

/// Returns how many failures the batch builder may decide in this step.
pub(crate) fn get_decision_capacity(state: &MemberState) -> usize {
    MAX_BUILDER_FAILURES - iter_due_failures(state).take(MAX_BUILDER_FAILURES).count()
}

/// Decides that the queued payment at `queue_index` fails, unless that is decided already.
/// One that a seal has omitted is pending, and fails only if the account closes.
/// The other payments of its atomic group fail in the same way.
pub(crate) fn decide_failure(step: &mut Step, queue_index: QueueIndex, failure: Failure) {
    let is_omitted = step.state().omitted_payments().sequences.contains_key(&queue_index);
    let is_decided = |step: &Step, index| step.state().decided_failures().contains_key(&index);
    if is_omitted && failure != Failure::AccountClosed || is_decided(step, queue_index) {
        return;
    }
    for index in step.state().outbox().list_group_indexes(queue_index) {
        if !is_decided(step, index) {
            step.record(PaymentsRecord::DecideFailure(index, failure));
        }
    }
}

/// Records the failures whose decisions are `committed`. Until a recovery ends, the member cannot
/// know whether it has forgotten payments. A payment that may be one of them waits for its payee.
pub(crate) fn finish_failures(step: &mut Step, committed: &MemberState) {
    let state = step.state();
    if state.recovery().is_some() || state.decided_failures().is_empty() {
        return;
    }
    let (mut records, mut last_index) = (Vec::new(), None);
    for queue_index in iter_due_failures(committed).take(MAX_UNCOMMITTED_FAILURES) {
        if last_index < Some(queue_index)
            && state.decided_failures().contains_key(&queue_index)
            && !state.is_failure_deferred(&state.outbox().queue()[&queue_index].request)
        {
            let queue_indexes = state.outbox().list_group_indexes(queue_index);
            last_index = queue_indexes.last().copied();
            records.extend(create_failure_records(step, committed, &queue_indexes));
        }
    }
    records.into_iter().for_each(|record| step.record(record));
}

/// Returns the records that fail one payment, or the rows of one atomic group, once all their decisions
/// are `committed`. If one row may have been paid, so may the others.
fn create_failure_records(
    step: &Step,
    committed: &MemberState,
    queue_indexes: &[QueueIndex],
) -> Vec<PaymentsRecord> {
    let (state, holds) = (step.state(), step.state().get_holds());
    let create_record = |&queue_index: &QueueIndex| {
        committed.decided_failures().get(&queue_index)?;
        let failure = *state.decided_failures().get(&queue_index)?;
        let id = state.outbox().queue()[&queue_index].id();
        Some(match step.working.failure_key.is_certain_failure(state, id, failure) {
            true => PaymentsRecord::RepeatFailure(queue_index, failure),
            false => PaymentsRecord::Fail(queue_index, holds.qualify_failure(queue_index, failure)),
        })
    };
    let mut records: Vec<_> =
        queue_indexes.iter().map(create_record).collect::<Option<_>>().unwrap_or_default();
    let group = state.outbox().queue()[&queue_indexes[0]].request.options.get_group();
    if group.is_some_and(|group| group.payment_count as usize != queue_indexes.len())
        || records
            .iter()
            .any(|it| matches!(it, PaymentsRecord::Fail(_, Failure::PossibleDuplicate)))
    {
        for record in &mut records {
            if let PaymentsRecord::Fail(_, failure) = record {
                *failure = Failure::PossibleDuplicate;
            }
        }
    }
    records
}

/// Returns whether the failure of the payment `id` has its first commit, and waits only for its second.
pub(crate) fn has_uncommitted_failure(step: &Step, committed: &MemberState, id: &str) -> bool {
    !committed.decided_failures().is_empty()
        && matches!(committed.outbox().find(id), Some((payment, Stage::Queued(queue_index)))
            if committed.decided_failures().contains_key(&queue_index)
                && !step.state().is_failure_deferred(&payment.request))
}

impl MemberState {
    /// Returns whether the payment `id` is still queued, although its failure is decided.
    pub fn has_decided_failure(&self, id: &str) -> bool {
        matches!(self.outbox().find(id), Some((_, Stage::Queued(queue_index)))
            if self.decided_failures().contains_key(&queue_index))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use kupari_types::testing::TestNetwork;
    use kupari_types::{AccountId, Remittance};

    use super::*;
    use crate::api::{AtomicGroup, HoldReason, MissingRange, PaymentRequest};
    use crate::chain::record::ChainRecord;
    use crate::feed::record::FeedRecord;
    use crate::history::{AcceptedPayment, HistoryBody};
    use crate::message::Direction::Outgoing;
    use crate::state::HistorySink;

    /// Queues and confirms a group that pays 5 to each of the members 1 and 2, and cancels it.
    fn cancel_group(step: &mut Step) {
        let create_row = |index: u32| {
            let remittance = Remittance::new(format!("row-{index}"), String::new());
            let payee = [AccountId(1), AccountId(2)][index as usize];
            let mut request =
                PaymentRequest { remittance, payee, amount: 5, options: <_>::default() };
            request.options.controls_mut().group =
                Some(AtomicGroup { nonce: 1, index, payment_count: 2, total_amount: 10 });
            Arc::new(AcceptedPayment { request, accepted_at_ms: 0 })
        };
        step.record(PaymentsRecord::Accept((0..2).map(create_row).collect()));
        (0..2).for_each(|index| step.record(PaymentsRecord::ConfirmPayment(index)));
        decide_failure(step, 0, Failure::Cancelled);
    }

    #[test]
    fn cancelled_group_waits_on_the_recovery_while_another_payee_has_not_answered() {
        let network = TestNetwork::new(4, 100);
        let mut step = Step::from_test_network(&network);
        let mut cut = step.state().cut().clone();
        network.pay(&mut cut, step.member, &[]);
        network.pay(&mut cut, step.member, &[(AccountId(3), 5)]);
        step.record(ChainRecord::create_advance(Vec::from_iter(cut.get_entry(step.member)), &[]));
        cancel_group(&mut step);
        let (holds, request) =
            (step.state().get_holds(), &step.state().outbox().queue()[&0].request);
        assert_eq!(holds.find_reason(0, request), None);
        assert_eq!(holds.find_shown_reason(0, request), Some(HoldReason::Recovery));
    }

    #[test]
    fn rows_of_a_group_are_all_possible_duplicates_if_one_is() {
        for (lost_amount, expected) in [(5, Failure::PossibleDuplicate), (4, Failure::Cancelled)] {
            let mut step = Step::from_test_network(&TestNetwork::new(4, 100));
            let (counterparty, amount) = (AccountId(2), lost_amount);
            let range = MissingRange { counterparty, first_sequence: 1, last_sequence: 1, amount };
            step.record(FeedRecord::ReportMissing(Outgoing, range));
            cancel_group(&mut step);
            let (mut state, mut entries) = (step.state().clone(), Vec::new());
            for record in create_failure_records(&step, step.state(), &[0, 1]) {
                state.apply(&record.into(), &mut HistorySink::Collect(&mut entries));
            }
            let failures = entries.iter().filter_map(|entry| match entry.body {
                HistoryBody::Failed(_, failure) => Some(failure),
                _ => None,
            });
            assert_eq!(Vec::from_iter(failures), [expected; 2]);
        }
    }
}
