//! Ids that a client may regard as equal, because of a proxy or the syntax of a header.
//!
//! They are different ids, so a cancellation changes only the payment that it names. But it does not
//! answer "never paid" while an alias has a payment that may be paid.

use std::io;

use super::limited_cancellations::has_limited_cancellation;
use super::views::get_payment;
use crate::api::{
    Failure, PaymentRequest, PaymentStatus, PaymentView, RequestError, iter_path_aliases,
    parse_quoted_key,
};
use crate::history::IdState;
use crate::state::Committed;
use crate::step::Step;

/// Returns a payment that may be paid and whose id is an alias of `id`, or else `NotFound`.
pub(super) fn find_alias_payment(
    step: &Step,
    committed: &mut Committed<'_>,
    id: &str,
) -> io::Result<Result<PaymentView, RequestError>> {
    // Before data version 4, the quotes of an `Idempotency-Key` became part of the id.
    let quoted_id = format!("\"{}\"", id.replace('\\', r"\\").replace('"', r#"\""#));
    for mut alias in iter_path_aliases(id).chain(parse_quoted_key(id)).chain([quoted_id]) {
        if step.working.ids.resolve_id(committed.history, &mut alias)? == IdState::Used
            && let Ok(payment) = get_payment(step, committed, &alias)?
            && !matches!(payment.status, PaymentStatus::Failed(failure) if failure != Failure::PossibleDuplicate)
        {
            return Ok(Ok(payment));
        }
    }
    Ok(Err(RequestError::NotFound))
}

/// Returns the id of another payment that a proxy turns into the `id` of one. Only earlier versions
/// accepted such an id, so none appears later.
pub(super) fn find_ambiguous_alias(
    step: &Step,
    committed: &mut Committed<'_>,
    id: &str,
) -> io::Result<Option<String>> {
    let mut is_used = |id: &mut String| {
        io::Result::Ok(step.working.ids.resolve_id(committed.history, id)? == IdState::Used)
    };
    if is_used(&mut id.to_owned())? {
        for mut alias in iter_path_aliases(id) {
            if is_used(&mut alias)? {
                return Ok(Some(alias));
            }
        }
    }
    Ok(None)
}

/// Replaces the id of `payment`, which is the content of `quoted_key`, by that key if only the key has
/// been used or cancelled.
pub(super) fn resolve_quoted_key(
    step: &Step,
    committed: &mut Committed<'_>,
    payment: &mut PaymentRequest,
    mut quoted_key: String,
) -> io::Result<()> {
    let (rows, id) = (std::iter::once((payment.payee, payment.amount)), &mut payment.remittance.id);
    if step.working.ids.resolve_id(committed.history, id)? == IdState::Unused
        && (step.working.ids.resolve_id(committed.history, &mut quoted_key)? != IdState::Unused
            || step.working.failure_key.find_failure(step.state(), &quoted_key).is_some()
            || has_limited_cancellation(step, committed, &quoted_key, rows)?)
    {
        *id = quoted_key;
    }
    Ok(())
}
