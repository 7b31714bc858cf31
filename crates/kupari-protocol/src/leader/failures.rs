//! Fails a queued payment in two commits, so that the history never calls a paid id unpaid.
//!
//! A rollback may commit the tail of a deposed leader's log, although a later leader paid a payment
//! that fails in it. So a failure is first only decided, which adds nothing to the history. It is
//! recorded once that decision is committed, and every later leader therefore has it.

use super::context::Context;
use crate::api::Failure;
use crate::state::{MemberState, QueueIndex, Record, Stage};

/// Decides that the queued payment at `queue_index` fails, unless that is decided already.
pub(super) fn decide_failure(context: &mut Context, queue_index: QueueIndex, failure: Failure) {
    if !context.state().decided_failures().contains_key(&queue_index) {
        context.record(Record::DecideFailure(queue_index, failure));
    }
}

/// Records the failures whose decisions are `committed`. Until a recovery ends, the member cannot
/// know whether it has forgotten payments. A payment that may be one of them waits for its payee.
pub(super) fn finish_failures(context: &mut Context, committed: &MemberState) {
    let state = context.state();
    if state.recovery().is_some() || state.decided_failures().is_empty() {
        return;
    }
    let holds = state.get_holds();
    let records: Vec<_> = (state.decided_failures().iter())
        .filter(|(queue_index, _)| {
            committed.decided_failures().contains_key(queue_index)
                && !state.is_held_for_recovery(&state.outbox().queue()[queue_index].request)
        })
        .map(|(&queue_index, &failure)| {
            Record::Fail(queue_index, holds.qualify_failure(queue_index, failure))
        })
        .collect();
    records.into_iter().for_each(|record| context.record(record));
}

/// Returns whether the failure of the payment `id` has its first commit, and waits only for its second.
pub(super) fn has_uncommitted_failure(
    context: &Context,
    committed: &MemberState,
    id: &str,
) -> bool {
    !committed.decided_failures().is_empty()
        && matches!(committed.outbox().find(id), Some((_, Stage::Queued(queue_index)))
            if committed.decided_failures().contains_key(&queue_index))
        && !context.state().outbox().contains(id)
}
