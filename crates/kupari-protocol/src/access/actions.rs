//! What tokens do to queued payments. An action on a payment of an atomic group applies to all of them.

use std::collections::{BTreeSet, HashSet};

use super::Actor;
use super::record::AccessRecord;
use crate::api::{
    AccessError, ActionKind, PaymentAction, PaymentControls, PaymentError, PaymentRequest,
    RequestError, TokenName,
};
use crate::payments::batch_builder::BatchBuilder;
use crate::payments::record::PaymentsRecord;
use crate::state::{MemberState, QueueIndex, Stage};
use crate::step::Step;

/// Returns whether the queued payment at `queue_index` is neither about to fail nor shown as pending.
fn is_changeable(state: &MemberState, queue_index: QueueIndex) -> bool {
    !state.decided_failures().contains_key(&queue_index)
        && !state.omitted_payments().sequences.contains_key(&queue_index)
}

/// Returns the queue index of the payment `id`, if an action can still affect it.
pub(crate) fn find_changeable(state: &MemberState, id: &str) -> Option<QueueIndex> {
    let (_, Stage::Queued(queue_index)) = state.outbox().find(id)? else { return None };
    is_changeable(state, queue_index).then_some(queue_index)
}

/// Fails unless `actor` could have submitted the payment at `queue_index` and the rest of its group.
pub(crate) fn check_authority(
    step: &Step,
    actor: &Actor,
    queue_index: QueueIndex,
) -> Result<(), AccessError> {
    step.state().outbox().iter_group(queue_index).try_for_each(|(_, payment)| {
        let result = actor.check_payment(step, &payment.request);
        result.map_err(|error| AccessError::BeyondLimits(payment.id().to_owned(), error))
    })
}

pub(crate) fn record_action(
    step: &mut Step,
    actor: &Actor,
    kind: ActionKind,
    queue_indexes: Vec<QueueIndex>,
) {
    if !queue_indexes.is_empty() {
        let action =
            PaymentAction { kind, actor: actor.name.clone(), time_ms: step.get_timestamp_ms() };
        match step.is_version_9_active() {
            true => step.record(AccessRecord::ReplaceAction(queue_indexes, action)),
            false => step.record(PaymentsRecord::ApplyAction(queue_indexes, action)),
        }
    }
}

/// Approves or releases those of the payments `ids` that wait for it, or none after an error.
/// An approval must name every payment of each group. Before format version 9 the node that takes the
/// call checks that, because one of an earlier release sends one id. For a release, it checks the total.
pub(crate) fn unblock_payments(
    step: &mut Step,
    batch_builder: &mut BatchBuilder,
    actor: &Actor,
    kind: ActionKind,
    ids: &[String],
) -> Result<(), RequestError> {
    let is_waiting = |controls: &PaymentControls| match kind {
        ActionKind::Approve => controls.needs_approval,
        _ => controls.awaits_release(),
    };
    let (state, mut queue_indexes) = (step.state(), BTreeSet::new());
    let needs_all_ids = kind == ActionKind::Approve && step.is_version_9_active();
    let named_ids = HashSet::<&str>::from_iter(ids.iter().map(String::as_str));
    for (id, row_index) in ids.iter().zip(0..) {
        let Some(queue_index) = find_changeable(state, id) else { continue };
        let options = &state.outbox().queue()[&queue_index].request.options;
        if queue_indexes.contains(&queue_index) || !options.test_controls(is_waiting) {
            continue;
        } else if kind == ActionKind::Approve && options.created_by == actor.name {
            return Err(AccessError::OwnPayment(id.clone()).into());
        }
        check_authority(step, actor, queue_index)?;
        for (queue_index, payment) in state.outbox().iter_group(queue_index) {
            if needs_all_ids && !named_ids.contains(payment.id()) {
                let (id, field) = (payment.id().to_owned(), "atomic".to_owned());
                let error = PaymentError::IdConflict { id, field };
                return Err(RequestError::AtomicRow(row_index, error));
            }
            queue_indexes.insert(queue_index);
        }
    }
    queue_indexes
        .iter()
        .for_each(|&index| batch_builder.handle_confirmation(state.outbox(), index));
    record_action(step, actor, kind, Vec::from_iter(queue_indexes));
    Ok(())
}

/// Returns the tokens that have submitted, approved or released `request`.
pub(super) fn iter_authorizers(request: &PaymentRequest) -> impl Iterator<Item = &TokenName> {
    let options = &request.options;
    let actors =
        [ActionKind::Approve, ActionKind::Release].map(|it| options.controls()?.find_actor(it));
    actors.into_iter().flatten().chain([&options.created_by])
}

/// Holds the queued payments that depend on the token `revoked_name`, which `actor` revokes.
pub(super) fn require_new_approvals(step: &mut Step, actor: &Actor, revoked_name: &TokenName) {
    let state = step.state();
    let payments = state.outbox().queue().iter().filter(|&(&queue_index, payment)| {
        iter_authorizers(&payment.request).any(|name| name == revoked_name)
            && is_changeable(state, queue_index)
    });
    let queue_indexes = payments.map(|(&queue_index, _)| queue_index).collect();
    record_action(step, actor, ActionKind::RequireApproval, queue_indexes);
}

/// Holds `request`, which is from a discarded log, if one of its tokens may have been revoked since.
pub(crate) fn suspend_if_revoked(step: &Step, request: &mut PaymentRequest) {
    if iter_authorizers(request).any(|name| step.state().access.revoked_names.contains(name)) {
        suspend_request(step, request);
    }
}

pub(super) fn suspend_request(step: &Step, request: &mut PaymentRequest) {
    let (kind, time_ms) = (ActionKind::RequireApproval, step.get_timestamp_ms());
    let controls = request.options.controls_mut();
    controls.apply_action(PaymentAction { kind, actor: TokenName::default(), time_ms });
    controls.is_reserved = false;
}
