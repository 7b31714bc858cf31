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

/// The most failures that wait for their second commit, and so the most in one log entry.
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
    let holds = state.get_holds();
    let records: Vec<_> = (iter_due_failures(committed).take(MAX_UNCOMMITTED_FAILURES))
        .filter_map(|queue_index| {
            let failure = *state.decided_failures().get(&queue_index)?;
            let payment = &state.outbox().queue()[&queue_index];
            (!state.is_failure_deferred(&payment.request)).then(|| {
                if step.working.failure_key.is_certain_failure(state, payment.id(), failure) {
                    return PaymentsRecord::RepeatFailure(queue_index, failure);
                }
                PaymentsRecord::Fail(queue_index, holds.qualify_failure(queue_index, failure))
            })
        })
        .collect();
    records.into_iter().for_each(|record| step.record(record));
}

/// Returns whether the failure of the payment `id` has its first commit, and waits only for its second.
pub(crate) fn has_uncommitted_failure(step: &Step, committed: &MemberState, id: &str) -> bool {
    !committed.decided_failures().is_empty()
        && matches!(committed.outbox().find(id), Some((payment, Stage::Queued(queue_index)))
            if committed.decided_failures().contains_key(&queue_index)
                && !step.state().is_failure_deferred(&payment.request))
}
