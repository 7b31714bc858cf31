//! Decides whether all payments of an atomic request can be accepted, before any of them is.

use std::collections::BTreeSet;
use std::io;

use kupari_types::{MAX_BATCH_REMITTANCE_BYTES, MAX_BATCH_ROWS};

use super::capacity::{QueueSize, ReservedFunds};
use super::limited_cancellations::find_row_cancelled_alone;
use super::views::find_id_failures;
use crate::access::admission::Admission;
use crate::api::{Failure, PaymentError, PaymentRequest, RequestError};
use crate::history::IdState;
use crate::state::Committed;
use crate::step::Step;

/// Returns whether the `payments` of a submission are an atomic group.
pub(super) fn is_group(payments: &[PaymentRequest]) -> bool {
    payments.first().is_some_and(|payment| payment.options.get_group().is_some())
}

/// Fails unless `payments`, whose ids are distinct, are no atomic group, or all repeat earlier ones,
/// or can all be accepted. A group with an id that has failed already is accepted, and then fails whole.
pub(super) fn check_group(
    step: &Step,
    committed: &mut Committed<'_>,
    admission: &Admission<'_>,
    mut funds: ReservedFunds,
    payments: &mut [PaymentRequest],
) -> io::Result<Result<(), RequestError>> {
    if !is_group(payments) {
        return Ok(Ok(()));
    }
    let mut used_indexes = Vec::new();
    for (index, request) in payments.iter().enumerate() {
        let mut id = request.remittance.id.clone();
        if step.working.ids.resolve_id(committed.history, &mut id)? == IdState::Used {
            used_indexes.push(index);
        }
    }
    if used_indexes.len() == payments.len() {
        return Ok(Ok(()));
    } else if let Some(&index) = used_indexes.first() {
        let (id, field) = (payments[index].remittance.id.clone(), "atomic".to_owned());
        return Ok(Err(match step.state().has_forgotten_ids() {
            true => RequestError::create_forgotten_payments(),
            false => RequestError::AtomicRow(index as u32, PaymentError::IdConflict { id, field }),
        }));
    }
    if let Some(index) = find_row_cancelled_alone(step, committed, payments)? {
        let (id, field) = (payments[index].remittance.id.clone(), "atomic".to_owned());
        let error = PaymentError::IdConflict { id, field };
        return Ok(Err(RequestError::AtomicRow(index as u32, error)));
    }
    let (mut admission, mut queue_size) = (admission.clone(), QueueSize::new(step));
    let (mut remittance_bytes, mut payees) = (0, BTreeSet::new());
    Ok(payments.iter_mut().enumerate().try_for_each(|(index, request)| {
        // The room in the queue depends on whether the payment waits for an approval.
        admission.set_controls(request);
        let create_error = |error| RequestError::AtomicRow(index as u32, error);
        remittance_bytes += request.remittance.count_bytes();
        payees.insert(request.payee);
        request.validate(&step.membership, step.member).map_err(create_error)?;
        admission.check_payment(step, request).map_err(create_error)?;
        admission.count_payment(request);
        if index >= step.tuning.max_batch_payments
            || payees.len() > MAX_BATCH_ROWS
            || remittance_bytes > MAX_BATCH_REMITTANCE_BYTES
        {
            Err(create_error(PaymentError::GroupTooLarge))
        } else if !queue_size.admit_payment(step, &mut funds, request) {
            Err(create_error(PaymentError::QueueFull))
        } else {
            Ok(())
        }
    }))
}

/// Returns how an id of `payments` has failed already, if they are one atomic group.
pub(super) fn find_group_failure(
    step: &Step,
    committed: &mut Committed<'_>,
    payments: &[PaymentRequest],
) -> io::Result<Option<Failure>> {
    let get_nonce = |payment: &PaymentRequest| Some(payment.options.get_group()?.nonce);
    let nonce = payments.first().and_then(get_nonce);
    if nonce.is_none() || payments.iter().any(|payment| get_nonce(payment) != nonce) {
        return Ok(None);
    }
    let ids = payments.iter().map(|payment| payment.remittance.id.clone()).collect();
    Ok(find_id_failures(step, committed, ids)?.into_iter().flatten().next())
}
