//! The cancellation of an unused id by a token that may not cancel every payment.
//!
//! It applies to the payments that the token could cancel in the queue, so its effect does not depend
//! on which of the two calls arrives first. Those include all that the token can submit.
//!
//! The id itself stays unused. Two ids that no payment can have are cancelled instead: a *marker*, and
//! one for the token's [`CancellationScope`]. A submission within that scope then cancels the id itself.
//! After a rollback, the log of failed ids returns the marker without its scope. `FailureKey::find_failure`
//! then reports the id as cancelled for every payment, also for a restored one.

use std::io;

use kupari_types::AccountId;

use super::queue_changes::{cancel_unused_id, log_repeated_cancellation};
use crate::access::record::AccessRecord;
use crate::access::state::CancellationScope;
use crate::api::{Failure, PaymentRequest};
use crate::history::IdState;
use crate::payments::failure_backup::create_marker_id;
use crate::payments::record::PaymentsRecord;
use crate::state::Committed;
use crate::step::Step;

fn create_scope_id(marker_id: &str, scope_index: usize) -> String {
    format!("{marker_id} {scope_index}")
}

fn is_cancelled(step: &Step, committed: &mut Committed<'_>, mut id: String) -> io::Result<bool> {
    Ok(step.working.ids.resolve_id(committed.history, &mut id)? == IdState::Cancelled)
}

/// Cancels the unused `id` for the payments within `scope`. Returns whether that is new.
pub(super) fn cancel_within_scope(
    step: &mut Step,
    committed: &mut Committed<'_>,
    id: &str,
    scope: CancellationScope,
) -> io::Result<bool> {
    let (scopes, marker_id) = (&step.state().access.cancellation_scopes, create_marker_id(id));
    let known_index = scopes.iter().position(|other| *other == scope);
    let scope_id = create_scope_id(&marker_id, known_index.unwrap_or(scopes.len()));
    if known_index.is_some() && is_cancelled(step, committed, scope_id.clone())? {
        log_repeated_cancellation(step, &marker_id);
        return Ok(false);
    }
    let has_marker = is_cancelled(step, committed, marker_id.clone())?;
    if known_index.is_none() {
        step.record(AccessRecord::AddCancellationScope(scope));
    }
    step.record(PaymentsRecord::CancelId(scope_id));
    // The log evicts its oldest entry, so the marker comes last, also if an earlier scope has logged it.
    if has_marker {
        let failed_id = step.working.failure_key.compute_failed_id(&marker_id, Failure::Cancelled);
        step.record(PaymentsRecord::LogFailedId(failed_id));
    } else {
        step.record(PaymentsRecord::CancelId(marker_id));
    }
    Ok(true)
}

/// Returns whether a limited cancellation in the history applies to `id`, in a request with
/// the payees and amounts of `rows`.
pub(super) fn has_limited_cancellation(
    step: &Step,
    committed: &mut Committed<'_>,
    id: &str,
    rows: impl Iterator<Item = (AccountId, u64)> + Clone,
) -> io::Result<bool> {
    let (state, ledger_payee) = (step.state(), step.membership.config.ledger_payee());
    let scopes = &state.access.cancellation_scopes;
    if scopes.is_empty() {
        return Ok(false);
    }
    let marker_id = create_marker_id(id);
    if !is_cancelled(step, committed, marker_id.clone())? {
        return Ok(false);
    }
    for (index, scope) in scopes.iter().enumerate() {
        if is_cancelled(step, committed, create_scope_id(&marker_id, index))?
            && rows.clone().all(|(payee, amount)| scope.covers_payment(payee, amount, ledger_payee))
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns the index of a row of the atomic `group` that a token has cancelled, if no token has cancelled the
/// whole group. That row must not be paid, and the token may not use up the ids of the others.
pub(super) fn find_row_cancelled_alone(
    step: &Step,
    committed: &mut Committed<'_>,
    group: &[PaymentRequest],
) -> io::Result<Option<usize>> {
    let (rows, mut first_index) = (group.iter().map(|row| (row.payee, row.amount)), None);
    for (index, (request, row)) in group.iter().zip(rows.clone()).enumerate() {
        let id = &request.remittance.id;
        if has_limited_cancellation(step, committed, id, std::iter::once(row))? {
            if has_limited_cancellation(step, committed, id, rows.clone())? {
                return Ok(None);
            }
            first_index.get_or_insert(index);
        }
    }
    Ok(first_index)
}

/// Cancels the unused id of each of `payments` to which a limited cancellation applies.
pub(super) fn apply_limited_cancellations(
    step: &mut Step,
    committed: &mut Committed<'_>,
    payments: &[PaymentRequest],
) -> io::Result<()> {
    for request in payments {
        let (id, group) = (&request.remittance.id, request.options.get_group());
        // A token cancels an atomic group only if it may cancel each of its payments.
        let is_in_group = |other: &&PaymentRequest| {
            other.options.get_group().map(|it| it.nonce) == group.map(|it| it.nonce)
        };
        let rows = if group.is_some() { payments } else { std::slice::from_ref(request) };
        let rows = rows.iter().filter(is_in_group).map(|row| (row.payee, row.amount));
        if has_limited_cancellation(step, committed, id, rows)?
            && let mut id = id.clone()
            && step.working.ids.resolve_id(committed.history, &mut id)? == IdState::Unused
            && step.working.failure_key.find_failure(step.state(), &id).is_none()
        {
            cancel_unused_id(step, &id);
        }
    }
    Ok(())
}
